# tools-16: A replaced file with the same size and time is not saved (fixed)

A tester of the operator's tools found it at e24b8baa. Its kind is "lost data" (model-labelled).

**What it takes.** Plain use, but rare: a script does `shutil.copy2` between two of its files that have one size and one time, as in an export from git.

**How it showed.** The job succeeds, and the changed file is not in the run.

**The promise.** `docs/overnight.md`: "What it has written there when it ends is saved".

**The cause**, from reading the code. `Copy._stamps` in `_submit/folders.py` has the inode, the size and the time of modification.

**A way round it.** Use `shutil.copyfile`.

**A proposed fix.** Add `st_ctime_ns`.

**The test.** Run `pytest --runxfail tests/resuming/test_folders_of_submissions.py -k "of_its_size_and_time"`.

**Since then.** Its test passes at 51e702ff. The tester has not read the fix.
