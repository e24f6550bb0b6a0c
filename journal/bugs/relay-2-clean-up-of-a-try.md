# relay-2: A try that raises loses the calls of its `finally` block

A tester of the core's changes found it. Its kind is "crash or hang" (model-labelled). It is a regression: the test passes on 0.2.0.

**How it showed.** A try makes a call that waits for an argument, raises, and gives back that actor's lock in `finally`. Both calls are cancelled, so the retry never gets the lock. It takes no fault, only `retry_exceptions`. The actor keeps the first half of the try's calls.

**The promise.** docs/actors.md cancels only the waiting calls of a lost attempt, and even "Cancelling a task does not cancel the calls that it has made". This try ran to its end.

**The cause.** The fix of tally-13 made `withdraw_calls_of` in `node/actors.rs` cancel every call from the first that is held up, also for a try that has raised.

**The fix.** Only a lost attempt's calls are cancelled. A try that raises by itself keeps them all. If the next try runs on the same worker, its calls wait behind them.

**Its cost.** This undoes a part of the fix of [tally-13](tally-13-calls-of-a-lost-attempt.md): on another worker, the next try's calls can run before those, as in 0.2.0. Making the whole retry wait for them would hang a program whose argument becomes ready only after the retry has begun, as this test's does.

**The test.** See `test_a_try_that_raises_gives_back_an_actors_lock` in `tests/ray_core/test_calls_that_tasks_leave_waiting.py`.
