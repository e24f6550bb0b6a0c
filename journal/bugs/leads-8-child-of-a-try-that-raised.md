# leads-8: the child of a try that raised empties a finished file

**Found by** a tester of known bugs and leads. It is known-20.

**How it showed.** A try raised while its child ran. After the retry had succeeded, the old child reopened the file.

**Cause.** Such a try had counted, so nothing waited for its descendants.

**Fix.** It is narrowed, and still open. A retry waits up to 20 s for those descendants, and then overlaps them as before.

| Other way | Why it was not kept |
|---|---|
| Confine the retry until they have ended ([the patch](../patches/leads-8-confined-retry.patch)) | It passed the first case. But a confined try appends, and is then run again, so a task with two retries wrote four rows with no fault. |
| Wait without a limit | Not built. An old child may be endless or wait for the retry, as in two existing tests. |
| Kill them | Not built. A retry that skips a file which is there would keep half of it, in a program that is right today. |

No choice is right for every program. Until it writes, a child that is merely slow looks like one that never ends, or that waits for the retry. Any limit on the wait is too short for some slow child, and a wait without one hangs the others. Stopping the child at its write would break the promise that a submitted task runs, since the retry may never submit it again.

**Test.** `test_a_failed_trys_child_does_not_empty_the_file_of_a_finished_task`. Its case with a child of 24 s is expected to fail.

**A second reading** agreed that the 20 s decide a value, and found one rule that does not: wait without a limit. It would hang three tests of documented behaviour, whose first child never ends or waits for the retry: `the_end_of_a_job_waits_for_the_descendants_of_an_earlier_try`, `a_parent_that_raises_beside_its_children`, and the cancel of a retried task's descendants. An error after the limit would fail the same three. So a fix exists only if that promise is given up. Neither was built.
