# dawn-9: a template that is copied with its time looks untouched

**Found by** a tester of saved runs.

**How it showed.** The script started a shared output with `shutil.copy2`. A relaunch copied it again and skipped every name.

**Cause.** The checks went by the time of modification, which `copy2` carries over.

**The fix.** They go by the time of the last change, which nothing can set back.

**Test.** `dawn_9_` in `tests/resuming/test_files_across_ends_and_relaunches.py`.

**Cost.** A `chmod` of a shared file now has its names computed again.
