# tally-13: A lost attempt's unsent calls run among those of the next

A tester of the core found it. Its kind is "wrong answer" (model-labelled). The release has it too.

**How it showed.** One ordinary fault: the worker of a task's parent dies. The task resets an actor, adds to it and reads it, so it is safe to repeat. One of its calls still waits for an argument of the driver's, or it has made over 4,096.
The attempt is killed, but its node sends those calls later, after the next attempt's reset. A sum came to 10 for 5, and another to 6,672 for 6,000, with no error. If the task's own worker dies, the sum is right.

**The promise.** docs/actors.md: a task that uses an actor "never runs twice at once", and its calls need only be safe to repeat. docs/guarantees.md: "A fault looks to a task like a crash and a restart."

**The cause.** `kill` in `node/failures.rs` has the node inherit the killed worker's table, with its lines of calls. Calls are not an attempt's children, so `stop_next_child` in `node/descendants.rs` leaves them, and the next attempt does not wait for them.

**The fix.** When an attempt is lost, its calls are cancelled from the first that lacks an input or a place in the window. Earlier ones still go.

**The calls that remain.** A try that raises by itself keeps its waiting calls, and a retry on another worker could pass them. Cancelling those too was tried, and caused [relay-1](relay-1-calls-of-a-last-try.md) and [relay-2](relay-2-clean-up-of-a-try.md).
Now every attempt that raises or is lost reports its unfinished calls to its task's owner, and later attempts carry that list. Their calls to such an actor wait until its node has given the earlier ones to the worker. That replaces the rule for a retry on the same worker.

**The cost.** Such a retry's first call takes three more messages, and waits up to half a second longer than the earlier calls do. See `test_a_retrys_calls_follow_those_of_the_try_that_raised` in `tests/ray_core/test_calls_that_tasks_leave_waiting.py`.

**The test.** See `test_a_lost_attempts_unsent_call_does_not_run_among_the_next_attempts` in `tests/ray_core/test_calls_of_lost_attempts.py`.
