# dawn-15: a relaunch skips the task that made its folders

**Found by** a tester of saved runs.

**How it showed.** A named task only made the output's folders. A relaunch that lacked them skipped it, and later tasks raised `FileNotFoundError`.

**Cause.** A new folder was not among a task's outputs.

**The fix.** It is now, and so is the removal of one.

**Test.** `dawn_15_` in `tests/resuming/test_files_across_ends_and_relaunches.py`.

**Cost.** None was found.
