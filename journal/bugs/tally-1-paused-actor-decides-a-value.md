# tally-1: A pause of an actor's node still decides a task's value (open)

A tester of the core found it. Its kind is "wrong answer" (model-labelled). The release has it too.

**How it showed.** One ordinary fault: the node of an actor with `max_restarts=-1` is paused past its verdict. A task calls that actor with no retries, and has a fallback for `ActorUnavailableError`.
The task's value is -1 for 5, for good, though the actor comes back. The fix of ledger-6 covers a silent host only while no head gives a verdict. Even then the fallback counts if a child reads the call's handle, or if a constructor makes the call.

**The promise.** docs/guarantees.md: a task cannot turn an error that may yet pass into a value. docs/actors.md: it runs again "if one of its calls raises `ActorUnavailableError` because a node is silent, even if it catches that".

**The cause.** `fail` in `owner/actors/calls.rs` clears `is_guess` once the host has had its verdict or the actor is restarting. `is_unanswered_call_of` in `types/failure.rs` also asks that the reader be the caller.
That comes from reading the code, and no patch has confirmed it.

**A proposed fix.** Treat the error as one that may pass whenever the actor may restart. When another task reads it, void the attempt that made the call.

**A way round it.** Give the call `max_task_retries`, or make the fallback in the driver.

**The test.** See `test_a_pause_of_an_actors_node_does_not_decide_a_tasks_value` in `tests/ray_core/test_fallbacks_around_calls.py`.
