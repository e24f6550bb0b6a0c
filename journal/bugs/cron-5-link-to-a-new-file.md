# cron-5: A link to a file that does not exist yet is left out

A tester of the operator's tools found it at 0da81b0d. Its kind is "lost data" (model-labelled). 0.2.0 kept no link at all.

**What it takes.** A submitted folder has a link to a shared file that the script is to create.

**How it showed.** The job succeeds, and the shared file is not written. The report is among the run's files instead. With an empty file at the
target, it arrives.

**The promise.** `docs/overnight.md`: such a link stays one, or "a job that writes to it fails".

**The cause**, from reading the code. `pack` in `_submit/folders.py` takes its links from a list of files, which has no link that leads nowhere.

**A way round it.** Create the file first, or link to its folder.

**The test.** Run `pytest tests/resuming/test_deliveries_of_scripts.py -k written_through_its_link`.

**The fix.** Links are found by a walk of the folder. One that leads nowhere is recorded with the identity of its target's folder.
