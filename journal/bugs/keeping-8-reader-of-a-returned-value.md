# keeping-8: A task fails for good though its kept input comes back (open)

A tester of the fixes to copies, items and calls found it. Its kind is "other promise" (model-labelled). The release is worse: it loses the value too.

**How it showed.** A driver is beyond its share of room, and both machines of a kept result are paused for about 40 s or more.
The value is readable again afterwards. But a task that was waiting for it keeps `NondeterministicTaskError` for good, with a text which says that every copy is lost.

**The promise.** docs/guarantees.md: a doubted result is lost only if "both machines die together". Other errors that may pass leave a task pending.

**The cause.** `step` in `owner/copies/missing.rs` shows the withheld failure after 30 s as a final one.

**A proposed fix.** Show it as provisional while a node that had a copy may return, so that tasks stall.

**A way round it.** Submit the task again.

**The test.** See `test_a_task_runs_once_its_kept_input_is_back_from_a_pause_of_a_minute` in `tests/rebuilds/test_kept_results_in_long_silences.py`.
