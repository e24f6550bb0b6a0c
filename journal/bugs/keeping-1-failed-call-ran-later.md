# keeping-1: A call that had failed ran later

Found by a tester of the guards of calls. Those guards had caused it. A program saw `OwnerLostError` and called again, and both calls ran.

**Cause.** The first fix of record-5 showed a stalled call's error, as a task's is shown.

**Fix.** A stalled call shows nothing, so each error of a call is final. It stalls only for an owner that has had no verdict.

**Cost.** If that owner is dead, the call fails at its verdict and not after 8 s.

**Tests.** `test_a_call_that_failed_for_its_argument_and_was_dropped_does_not_run_later`.
