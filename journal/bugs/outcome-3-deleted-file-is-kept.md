# outcome-3: A file that a failing script has deleted stays among its files

A tester of the fixes to submitted jobs and storage found it at 496f4405. Its kind is "wrong answer" (model-labelled). It is a regression: the case
passes on 0.2.0.

**What it takes.** A submitted script begins a report, meets an error over a second later, deletes the half-written report, and exits with a status of
its own.

**How it showed.** The half-written `report.csv` is in `files/1/` under its final name, and pruning leaves it. So would a file of credentials that the
script had removed.

**The promise.** No sentence forbids it, but the saved files are silently not those that the script left.

**The cause**, from reading the code. `Launch._run_script` passes `is_whole=status == 0`, so only a success drops the copies of files that have gone.

**The fix.** They are dropped unless the node is stopping.

**The test.** Run `pytest tests/operations/test_aftermath_of_jobs.py -k has_deleted`.
