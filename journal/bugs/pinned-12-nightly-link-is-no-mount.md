# pinned-12: A link to each night's folder is taken for an absent mount (open)

A tester of packages and saved runs found it at 28793943. Its kind is "other promise" (model-labelled). It is a regression: its test passes on 0.2.0.

**What it takes.** A run's address goes through a link such as `tonight`, which is pointed at a new, empty folder each night.

**How it showed.** On the second night `init` raises `ResumeError`, and says that the folder is not mounted.

**The promise.** `docs/overnight.md`: after `finish_run()`, "the next launch at that address starts afresh".

**The cause**, from reading the code. `remember` in `_resume/mounts.py` notes every link as a mount, and the note outlives the run.

**A way round it.** Put any file in the new folder.

**A proposed fix.** Count a link's note only while a run behind it is open.

**The test.** Run `pytest --runxfail tests/resuming/test_restorations_against_unbroken_runs.py -k pointed_at_each_nights_folder`.
