# desk-17: A result's method misses a change to a global that it knows by another name

Found by a tester of the clients and connectors. Its kind is wrong answer (model-labelled). The release has it too.

**How it showed.** The script has `EUR = MARKET["EUR"]`. A task bumps `MARKET["EUR"]["rate"]`, and prices another task's result, whose method reads `EUR`. It returned 1 for 2, with no error. So did a Dask task's input, and a `put` value that a call of joblib or Dask fetches. An argument is right.

**Promise.** `docs/state.md` says that code in a result shares a global, or that reading it raises once the task has changed its own. Code in a `put` value shares it.

**Cause.** From reading, `TasksGlobals._globals_for` in `_script_globals/result_globals.py` matches globals by name. `Pool._pickle_with_variables` in `_connectors/pool.py` gives `to_give` none of the call's own globals.

**Fix.** A function also brings each global that the script's methods mention and that is a part of its own. A pool's call is checked against its `put` values as a task is. A global that only holds such a part is not brought, since it may be far larger than the function.

**Test.** `test_a_stored_values_method_sees_a_change_under_another_name`.

**Second pass.** A function now brings such a holder if its code visibly changes the shared global. Otherwise only the holder's name travels, and a result's method that reads it raises once the task has changed the part. Each send of a function with mutable globals walks the globals that the script's methods mention.

**Its test.** `never_reads_an_outdated_holder`.
