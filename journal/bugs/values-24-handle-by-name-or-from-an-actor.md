# values-24: A handle from an actor or a name had the globals of its `put`

Found by the developer of the checks of values.

**How it showed.** A method priced with `RATE = 1` after the driver had set 2.

**Cause.** A call brought changed globals only for the handles in its own pickle.

**Fix.** A handle that is pickled for no task is noted, and every later call brings the globals that have changed since its `put`. So each such change sends every function again.
A global that shares an object with the value cannot be sent apart. To raise for it would refuse calls that never touch the value, so that case is still wrong.

**Test.** `a_handle_that_a_task_fetches_leads_to_the_globals_of_the_call`.

**Second pass.** The function now carries the name of each change that cannot be sent, and a task raises only if it loads a value from before that change. Half of the handles that `pickle.dumps` was given had also gone unnoted, since native code reported their hashes without a sign.

**Its test.** `a_fetched_value_that_is_in_a_changed_global`.
