# cron-35: `tenure wait ID` fails once a backup of the job's run has been checked

A tester of the operator's tools found it at 2076587a. Its kind is "other promise" (model-labelled). It is a regression, which came with the fix of
cron-6: the test passes on 0.2.0.

**What it takes.** An operator checks a backup with `tenure wait ID --run COPY`, and deletes the copy.

**How it showed.** From then on `tenure wait ID` exits with 1 for the job that succeeded, and asks which run is meant.

**The promise.** `docs/overnight.md`: `wait` "exits with the job's status".

**The cause**, from reading the code. `Commands._find_now` in `_submit/command.py` refuses a job that agents remember at two addresses, and they never
forget one.

**A way round it.** Give `--run`.

**The test.** Run `pytest tests/resuming/test_old_and_copied_runs.py -k after_its_backup_has_been_checked`.

**The fix.** Only the addresses at which the job is still stored count.
