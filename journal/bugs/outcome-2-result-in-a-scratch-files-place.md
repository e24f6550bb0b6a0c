# outcome-2: A result that takes the place of a scratch file is lost

A tester of the fixes to submitted jobs and storage found it at 496f4405. Its kind is "lost data" (model-labelled). It is a regression: 0.2.0 saves
the result in all three cases.

**What it takes.** A submitted script merges `prices/part-0` into a file `prices`, or replaces a file `prices` by a folder, over a second after it
wrote the first.

**How it showed.** The job succeeds, and the result is not in the run. In a folder, `wait` says that it stays on the node until that stops. In a
bucket served by moto the second case is silent: `prices/eur.csv` is deleted, the stale `prices` stays, and the output says that one file is saved.
MinIO kept the result.

**The promise.** `docs/overnight.md`: what a script writes in its folder is saved.

**The cause**, from reading the code. `Launch._save_for_good` drops stale copies only after the last save, and never their folders, so they are in its
way. `WrittenFiles.drop` calls `Storage.remove`, which removes all that is below that name.

**The fix.** What is in the way is removed before the write.

**The test.** Run `pytest tests/operations/test_aftermath_of_jobs.py -k place_of_a_scratch_file`.
