# annals-6: Actor that never answers again

A tester of the core under faults found it. Its kind is "lost data" (model-labelled).

**How it showed.** There is no head, and a call to a silent or dead node fails. A method then replaces the dead actor, or repeats the child that made the call, and stores the outcome. Its own actor raises `StateError` for ever, so its state cannot be read.

**The cause.** `stored_failure` in `actors/disturbances.rs` forgets a faulted call only when a later call makes up for it, even once its actor is known to be dead. `failing::on_setback` gives a child's failure the same mark, and nothing can make up for that, since a task has no callee. So the error's remedy cannot work. 0.2.0 answers.

**The fix.** An actor's task is made up for by a repeat with the same function and arguments. A failed call is forgotten once its caller has killed that actor for good, so what the caller has stored then stays, as it does after any known end ([fallback-1](fallback-1-fallback-stored-in-an-actor.md)).

**The cost.** An actor hashes its tasks' arguments. That was not measured.

**What is left.** A worker does not hear that an actor has died unless it calls it. So one that only drops the handle still never answers.

**The tests.** `test_an_actor_that_has_repeated_a_child_answers_again`, and `test_a_supervisor_that_has_replaced_a_dead_worker_answers_again`, whose case `no head-drops` is expected to fail.
