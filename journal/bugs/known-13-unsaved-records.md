# known-13: the head confirmed an outcome that it had not saved

It was among the known issues, and is what [the first fix](tools-3-endings-were-misread.md) left. Its kind is "lost data" (model-labelled).

**How it showed.** A job ends while the history's storage is away, and the head stops before that is back. The job is in no history.

**The cause.** The head confirmed a driver's last report as soon as it was in memory.

**The fix.** It confirms the report only once it is saved. Otherwise the driver leaves it with three nodes, which repeat it until a head has saved it. A driver's exit now waits for one read and one write of the history, or for 2 s.

**A late write.** A head can also be paused between any check and its write, and then replace its successor's record with one of a running job. Folders have no conditional replacement. So version 2 of the format keeps a copy of a final record in `ended/`, where nothing else is ever written.

**What is left.** A driver that is killed leaves no report. If the storage is away from the job's start, and the head then dies too, nothing has a record of the job. That takes three faults. Keeping unsaved records in the head's own folder, or in etcd, was not tried.

**The tests.** `test_a_job_that_ends_while_the_history_is_away_leaves_its_outcome` and `test_a_late_write_of_a_deposed_head_does_not_undo_a_jobs_end` both failed without their fixes. The first one's case with three faults is expected to fail.
