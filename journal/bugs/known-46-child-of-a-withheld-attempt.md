# known-46: a child gets no lease and is not stopped

**Found by** the simulator, in seed 9753 with `--writers`.

**How it showed.** An attempt had ended with an unfinished child, and its outcome was still withheld when its submitter died. The child waited for a lease for ever.

**Cause.** `Runner::halt` revoked the attempt, but its children were filed under those of attempts that may have counted.

**Fix.** The review of such families gives up any whose attempt has been revoked, for whatever reason. No cost is expected.

**Test.** The simulator's `the_child_of_a_withheld_attempt_is_stopped_when_its_submitter_dies`.
