# keeping-8: A task fails for good though its kept input comes back

A tester of the fixes to copies, items and calls found it. Its kind is "other promise" (model-labelled). The release is worse: it loses the value too.

**How it showed.** A driver is beyond its share of room, and both machines of a kept result are paused for about 40 s or more.
The value is readable again afterwards. But a task that was waiting for it keeps `NondeterministicTaskError` for good, with a text which says that every copy is lost.

**The promise.** docs/guarantees.md: a doubted result is lost only if "both machines die together". Other errors that may pass leave a task pending.

**The cause.** `step` in `owner/copies/missing.rs` shows the withheld failure after 30 s as a final one.

**The fix.** The failure is provisional for 5 minutes after a node that had one of the owner's doubted values was declared dead for its silence. Tasks stall meanwhile, and an actor's call does for 2 minutes.
A node that is plainly gone cannot bring a copy back, so its loss is final after the 30 s, as before.

**The cost.** If the silent nodes never return, a waiting task fails for good after 5 minutes, and the rebuild is tried every 10 s until then. Readers get the error as soon as they did.

**The test.** See `test_a_task_runs_once_its_kept_input_is_back_from_a_pause_of_a_minute` in `tests/rebuilds/test_kept_results_in_long_silences.py`.
