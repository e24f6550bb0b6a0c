# tally-1: A pause of an actor's node still decides a task's value

A tester of the core found it. Its kind is "wrong answer" (model-labelled). The release has it too.

**How it showed.** One ordinary fault: the node of an actor with `max_restarts=-1` is paused past its verdict. A task calls that actor with no retries, and has a fallback for `ActorUnavailableError`.
The task's value is -1 for 5, for good, though the actor comes back. The fix of ledger-6 covers a silent host only while no head gives a verdict. Even then the fallback counts if a child reads the call's handle, or if a constructor makes the call.

**The promise.** docs/guarantees.md: a task cannot turn an error that may yet pass into a value. docs/actors.md: it runs again "if one of its calls raises `ActorUnavailableError` because a node is silent, even if it catches that".

**The cause.** `fail` in `owner/actors/calls.rs` clears `is_guess` once the host has had its verdict or the actor is restarting. `is_unanswered_call_of` in `types/failure.rs` also asks that the reader be the caller.

**The fix.** A call's failure counts as a fault's if any node that hosted the actor was silent or dead, or if the wait for a restart ran out. No task, method or constructor can then turn it into a value, whoever made the call.
The cost is that a task which is given such a failed handle, and catches its error, fails with that error after its own retries. A crash of the actor's process under a call with no retries is still final, as it is for a task.

**The test.** See `test_a_pause_of_an_actors_node_does_not_decide_a_tasks_value` in `tests/ray_core/test_fallbacks_around_calls.py`.
