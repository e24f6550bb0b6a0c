# relay-1: The calls of a task's last try are cancelled

A tester of the core's changes found it. Its kind is "lost data" (model-labelled). It is a regression: the test passes on 0.2.0.

**How it showed.** A task with `retry_exceptions` raises on its last try. Its call that waits for an argument, and all its later calls to that actor, never run. It takes no fault, and `max_retries=0` shows it too. Without `retry_exceptions` the calls run.

**The promise.** docs/actors.md cancels only the waiting calls of a lost attempt, which the next one repeats. Here no attempt follows.

**The cause.** `withdraw_calls_of` in `node/actors.rs` takes `Raised { retry: true }` to mean that the task runs again. It says only that the exception is of a kind that may be retried.

**The fix.** A try that raises by itself keeps all its calls, whether or not another follows. [relay-2](relay-2-clean-up-of-a-try.md) has the same fix, and gives its cost.

**The test.** See `test_the_calls_of_a_task_that_fails_for_good_still_run` in `tests/ray_core/test_calls_that_tasks_leave_waiting.py`.
