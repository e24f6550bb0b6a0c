# morrow-2: a change that loses nothing has names computed again, which doubles their rows

**Found by** a tester of the fixes to saved runs.

**How it showed.** The script adds a footer to a task's file, removes a task's empty scratch folder, starts in a new temporary folder, changes the mode of a shared file, or prunes old rows and runs `VACUUM`. A relaunch computes the names again with only the usual notice, and what their tasks append or insert is there twice. It is a regression since 1acf5991.

**Cause.** `losses.py` takes each of these for evidence of a loss: a written file that has grown, a folder from `os.mkdir`, any relative path, a new ctime, and a lower row id. The case of the mode also hits runs that 1acf5991 has saved.

**The fix.** None yet.

**Test.** `a_change_that_loses_nothing` and `a_vacuum_doubles_no_rows` in `tests/resuming/test_sound_scripts_across_relaunches.py`.
