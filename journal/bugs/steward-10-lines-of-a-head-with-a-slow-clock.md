# steward-10: Saved lines are hidden after a head with a slower clock takes over

A tester of the operator's tools found it at 1acf5991. Its kind is "wrong answer" (model-labelled).

**What it takes.** A job prints before and after a change of head, the new head's clock is behind the old one's, and the node later leaves. The test sets that clock back by 30 s with a preloaded library.

**How it showed.** `tenure logs --job` lacks the lines that the new head has saved, and says nothing of a gap. They are in the history's files.

**How often.** 5 of 5 runs.

**The promise.** Y1 and Y13: a job's output is recorded, and `tenure logs` has every line.

**The cause**, from reading the code. `Archive::append_log` in `insight/src/history/archive.rs` names each file by the head's clock. `Archive::log` takes the order of those names for the order of saves, and from a file with an earlier name it keeps only a node's earlier lines. A clock that is set back under one head should do the same.

**A way round it.** Keep the heads' clocks in step, or read the files under `logs/`.

**The fix.** `Archive::append_log` gives each file a later name than the log's last, which it lists once for each job and head. Files that an older head has saved out of order stay so.

**The test.** Run `pytest tests/operations/test_fleets_that_are_being_changed.py -k "head_with_a_slow_clock"`.

**The cost.** One listing for each job that prints.
