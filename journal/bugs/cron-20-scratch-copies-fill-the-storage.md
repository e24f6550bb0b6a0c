# cron-20: Copies of deleted scratch files fill the storage, and the report is not saved

A tester of the operator's tools found it at 652fb6c0. Its kind is "lost data" (model-labelled). It is a regression: 0.2.0 saves the report of such a
script.

**What it takes.** A submitted script writes and deletes scratch files under new names, and in all they would fill its run's storage. Its folder never
had over 2 MiB, and the storage had 8.

**How it showed.** The job exits with 0, but its report is not saved, and stays on the node only until that stops. `tenure wait` says so. The storage
is empty again a moment later.

**The promise.** `docs/overnight.md`: what the script writes is saved, and only "the smallest 100 MiB" while it runs.

**The cause**, from reading the code. `WrittenFiles.save` never removes the copy of a file that has gone, nor counts it. `Launch._save_for_good` drops
those only after it has given up on the others.

**A way round it.** Keep scratch files in the temporary folder.

**The test.** Run `pytest tests/operations/test_second_launches_and_restores.py -k deleted_scratch_files`.

**The fix.** Each save ends by dropping the copies of files that the script has deleted.
