# relay-2: A try that raises loses the calls of its `finally` block (open)

A tester of the core's changes found it. Its kind is "crash or hang" (model-labelled). It is a regression: the test passes on 0.2.0.

**How it showed.** A try makes a call that waits for an argument, raises, and gives back that actor's lock in `finally`. Both calls are cancelled, so the retry never gets the lock. It takes no fault, only `retry_exceptions`. The actor keeps the first half of the try's calls.

**The promise.** docs/actors.md cancels only the waiting calls of a lost attempt, and even "Cancelling a task does not cancel the calls that it has made". This try ran to its end.

**The cause.** The fix of tally-13 made `withdraw_calls_of` in `node/actors.rs` cancel every call from the first that is held up, also for a try that has raised.

**A proposed fix.** Let such a try's calls run, and have the retry wait for them as it does for children.

**The test.** See `test_a_try_that_raises_gives_back_an_actors_lock` in `tests/ray_core/test_calls_that_tasks_leave_waiting.py`.
