# nightshift-1: A restored job closes the run that it was copied from

A tester of the operator's tools found it at 0b8efb89. It was a regression since 0.2.0. Its kind is "lost data" (model-labelled).

**How it showed.** `tenure wait` on a copy of a job's run succeeded, and deleted the original's checkpoints. If the original was out of reach, the job ended with 1.

**The cause.** The notes of earlier launches had each run's absolute address.

**The fix.** A stored note has `.` for the job's own run, so a copy names itself. That amends version 2, and an absolute address still reads as before. The runs in a success that was recorded before the backup stay absolute: that success had closed them, or was about to.

**The test.** Run `pytest tests -k 'trying_a_backup or old_bucket_is_closed'`.
