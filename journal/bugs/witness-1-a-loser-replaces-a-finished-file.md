# witness-1: an attempt that has lost replaces a finished task's file

**Found by** a tester of the core under faults.

**How it showed.** After a pause of 2.5 s, a confined attempt lost, caught `TaskCancelledError` for its child, and published its fallback over the right file.

**Cause.** The loser ran on, its child was failed as if it had been cancelled, and `tenure.output` published for any attempt.

**Fix.** The runner is told that the attempt has lost, and kills it when it reads the child or tries to publish. [The design](../attempts-that-cannot-count.md) has the rule.

**Test.** `test_a_losing_attempt_does_not_replace_the_file_of_a_finished_task`, and the simulator's `a_confined_attempt_that_has_lost`.

**Cost.** Each `tenure.output` asks its node twice. A loser that reaches one costs its worker.
