# relay-3: One thread's calls change their order (open)

A tester of the core's changes found it. Its kind is "wrong answer" (model-labelled). It is a regression: the test passes on 0.2.0.

**How it showed.** A finished task's thread makes two calls to an actor, and the first waits for an argument. If the worker has begun another task between them, the second runs first. It takes no fault. The actor had `['end', 'price']`, and the right order if the worker stayed idle.

**The promise.** docs/actors.md: the calls that one task makes to one actor "start in the order in which they were made".

**The cause.** `on_calling` in `node/actors.rs` gives each call to the attempt that the process is running, whichever thread made it. `Line::add` then lets it pass earlier tasks' calls. From reading, the later task's retry can also cancel the thread's calls.

**A proposed fix.** Name the caller by its thread's turn, as is done for a child's parent.

**The test.** See `test_a_threads_calls_keep_their_order_beside_a_later_task` in `tests/ray_core/test_calls_that_tasks_leave_waiting.py`.
