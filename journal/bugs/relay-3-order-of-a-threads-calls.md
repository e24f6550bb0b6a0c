# relay-3: One thread's calls change their order

A tester of the core's changes found it. Its kind is "wrong answer" (model-labelled). It is a regression: the test passes on 0.2.0.

**How it showed.** A finished task's thread makes two calls to an actor, and the first waits for an argument. If the worker has begun another task between them, the second runs first. It takes no fault. The actor had `['end', 'price']`, and the right order if the worker stayed idle.

**The promise.** docs/actors.md: the calls that one task makes to one actor "start in the order in which they were made".

**The cause.** `on_calling` in `node/actors.rs` gives each call to the attempt that the process is running, whichever thread made it. `Line::add` then lets it pass earlier tasks' calls. From reading, the later task's retry can also cancel the thread's calls.

**The fix.** A call passes those of earlier tasks only if its thread descends from the running task. Any other thread's call keeps its place among all of the worker's calls. The running task's later calls stay behind it, since the task may be using that thread, as with a pool.

**Its cost.** The hang of ledger-4 remains, as in 0.2.0, if such a thread calls the actor while the awaited task runs. If the running attempt is lost, the thread's waiting calls from that time are still cancelled with its own. Both are known from reading only.

**The test.** See `test_a_threads_calls_keep_their_order_beside_a_later_task` in `tests/ray_core/test_calls_that_tasks_leave_waiting.py`.
