# ledger-6: A task turns an actor's passing absence into its value

A tester of the core found it. Its kind is "wrong answer" (model-labelled).

**How it showed.** One ordinary fault: the driver of the job that created an actor is paused for over 8 s. A task of another job calls that actor, and has a fallback for errors. A pause of the actor's node while there is no head does it too.
The call raises `ActorUnavailableError`, and the task's fallback becomes its value for good. The actor never died, and answers again once the pause has ended. The same fallback round a read of that driver's result would not count.

**The promise.** A task cannot turn an error that may yet pass into a value. docs/api.md says of this error that "a later call may succeed".

**The cause.** `fail` in `owner/actors/calls.rs` makes a failure that is not provisional, so `on_passing_failure` in `runner/doubts.rs` is never called for the reader's attempt.

**The fix.** The call's failure says whether its caller gave up on a node that was only silent. The task that made the call has then met an error that may pass, so its outcome does not count, and it runs again. That repeats its earlier calls, as any second attempt does.
The call itself still fails for good, since it may have run. An actor's method that catches the error is not covered.

**The test.** See `test_a_task_cannot_turn_an_unavailable_actor_into_a_value` in `tests/ray_core/test_actors_among_tasks.py`.
