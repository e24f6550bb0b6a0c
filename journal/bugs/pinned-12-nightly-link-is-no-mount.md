# pinned-12: A link to each night's folder is taken for an absent mount

A tester of packages and saved runs found it at 28793943. Its kind is "other promise" (model-labelled). It is a regression: its test passes on 0.2.0.

**What it takes.** A run's address goes through a link such as `tonight`, which is pointed at a new, empty folder each night.

**How it showed.** On the second night `init` raises `ResumeError`, and says that the folder is not mounted.

**The promise.** `docs/overnight.md`: after `finish_run()`, "the next launch at that address starts afresh".

**The cause**, from reading the code. `remember` in `_resume/mounts.py` notes every link as a mount, and the note outlives the run.

**The fix.** The note has the place of the last run behind the link. If that run is closed, the link may lead elsewhere. If it is open, `init` still raises, and names the remedy.

**What is left has no fix.** A link that is moved from an open run to an empty folder is also how resume-31 shows an absent server. The files are the
same in both cases, so one of them must get the other's answer. An error with a remedy is better than starting afresh in silence.
`while_its_last_run_is_open` is expected to fail.

**The test.** Run `pytest tests/resuming/test_restorations_against_unbroken_runs.py -k pointed_at_each_nights_folder`.
