# keeping-1: A call that had failed ran later

Found by a tester of the guards of calls. Those guards had caused it. A program saw `OwnerLostError` and called again, and both calls ran.

**Cause.** The first fix of record-5 showed a stalled call's error, as a task's is shown.

**Fix.** A stalled call shows nothing, so each error of a call is final. It stalls only for an owner that has had no verdict.

**Cost.** If that owner is dead, the call fails at its verdict and not after 8 s.
Promise 4 still holds, since it is about the dead owner's own handles, and the call's result belongs to a live caller. With the owner paused and a call waiting, a read of its handle failed after 5.6 s, and a read of the call after 19.6 s, in one run.

**Tests.** `test_a_call_that_failed_for_its_argument_and_was_dropped_does_not_run_later`.
