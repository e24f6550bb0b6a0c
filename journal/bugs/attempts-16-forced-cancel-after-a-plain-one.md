# attempts-16: a forced cancel after a plain one leaves the child running

**Found by** a tester of attempts and workers.

**How it showed.** A child that took no notice of the interrupt was not killed.

**Cause.** An order went to a task's descendants only while that task had a run.

**Fix.** A forced cancel of a task that was cancelled is passed on too.

**Test.** `test_a_forced_cancel_kills_a_child_that_a_plain_one_has_not_stopped`.
