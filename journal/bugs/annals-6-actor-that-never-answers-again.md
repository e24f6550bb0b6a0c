# annals-6: Actor that never answers again

A tester of the core under faults found it. Its kind is "lost data" (model-labelled).

**How it showed.** There is no head, and a call to a silent or dead node fails. A method then replaces the dead actor, or repeats the child that made the call, and stores the outcome. Its own actor raises `StateError` for ever, so its state cannot be read.

**The cause, from reading.** `stored_failure` in `actors/disturbances.rs` forgets a faulted call only when a later call makes up for it, even once its actor is known to be dead. `failing::on_setback` gives a child's failure the same mark, and nothing can make up for that, since a task has no callee. So the error's remedy cannot work. 0.2.0 answers.

**A proposed fix.** Forget the failure once that actor's process is known to have ended. Carry the actor in a child's failure, or let a later child make up for it.

**The test.** `pytest --runxfail tests -k "that_has_repeated_a_child_answers_again or replaced_a_dead_worker_answers_again"`.
