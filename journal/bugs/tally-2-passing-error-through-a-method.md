# tally-2: An error that may pass becomes final by going through a method

A tester of the core found it. Its kind is "wrong answer" (model-labelled). The release has it too.

**How it showed.** One ordinary fault: another job's driver is paused for 12 s. A task calls an actor, whose method reads that driver's handle and catches nothing. The task has a fallback for `OwnerLostError`.
The task's value is -1 for 5, for good. It is 5 if the task reads the handle itself, has a child read it, or passes it as the call's argument.

**The promise.** docs/guarantees.md: a task cannot turn an error that may yet pass into a value, and a pause "costs time, never a right answer".

**The cause.** `IncomingCall::fail` in `crates/python/src/actors/serving.rs` reports a disturbed call as an ordinary exception. So `Read::answer` in `reads/mod.rs` signals no passing failure for the caller's attempt.

**The fix.** The worker marks the exception of a call that a fault has disturbed, and the failure carries that mark. Its readers are treated as for [tally-1](tally-1-paused-actor-decides-a-value.md).

**The test.** See `test_a_pause_of_a_lender_does_not_decide_a_tasks_value` in `tests/ray_core/test_fallbacks_around_calls.py`.
