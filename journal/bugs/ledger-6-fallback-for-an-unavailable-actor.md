# ledger-6: A task turns an actor's passing absence into its value (open)

A tester of the core found it. Its kind is "wrong answer" (model-labelled).

**How it showed.** One ordinary fault: the driver of the job that created an actor is paused for over 8 s. A task of another job calls that actor, and has a fallback for errors. A pause of the actor's node while there is no head does it too.
The call raises `ActorUnavailableError`, and the task's fallback becomes its value for good. The actor never died, and answers again once the pause has ended. The same fallback round a read of that driver's result would not count.

**The promise.** A task cannot turn an error that may yet pass into a value. docs/api.md says of this error that "a later call may succeed".

**The cause.** `fail` in `owner/actors/calls.rs` makes a failure that is not provisional, so `on_passing_failure` in `runner/doubts.rs` is never called for the reader's attempt.
That comes from reading the code, and no patch has confirmed it.

**A way round it.** Make the fallback in the driver.

**A proposed fix.** Mark the attempt that reads an `ActorUnavailable` as having met a passing failure. Its next attempt would repeat its calls, so a task that catches the error and calls again needs thought.

**The test.** See `test_a_task_cannot_turn_an_unavailable_actor_into_a_value` in `tests/ray_core/test_actors_among_tasks.py`.
