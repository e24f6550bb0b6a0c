# outcome-4: With a history, `tenure logs` leaves lines out and says nothing

A tester of the fixes to submitted jobs and storage found it at 496f4405. Its kind is "wrong answer" (model-labelled). It is a regression: 0.2.0 does
not give an empty, untroubled answer in either case.

**What it takes.** A head with `--history`. A job prints 12 MiB and `logs` has no `--job`, or it prints over 64 MiB and `logs` has one.

**How it showed.** `tenure logs --task early` gives no lines, with `lost_bytes` 0, `is_partial` false and no trouble, though that task has printed a
line.

**The promise.** `docs/observing.md`: "the oldest go, and `logs` says how much of a job's".

**The cause**, from reading the code. `JobLog::append` in `crates/node/src/logs.rs` no longer counts a saved file as lost. But `Survey::logs` reads
the history only for one job, and `Keeper::save_log` removes the oldest saved files past `LOG_BYTES` with no mark.

**The fix.** An answer for all jobs counts saved lines as not kept. Trimming leaves a line, which every task's log shows.

**The test.** Run `pytest tests/operations/test_aftermath_of_jobs.py -k early_line`.
