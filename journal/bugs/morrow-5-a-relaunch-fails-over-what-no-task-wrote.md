# morrow-5: a relaunch fails over rows or files that no task has written

**Found by** a tester of the fixes to saved runs.

**How it showed.** The script clears a table of progress that it wrote while tasks ran, and the relaunch raises `ResumeError`. Or it has removed an input from a folder that a task renamed, and the task runs again and raises `FileNotFoundError`. It is a regression since 1acf5991.

**Cause.** `_added_rows` gives a task every table that grew while it ran, whoever wrote it. `_states` counts all the contents of a renamed folder as written by the task.

**The fix.** None yet.

**Test.** `clear_a_table_that_only_it_writes` and `remove_an_input_from_a_folder` in `tests/resuming/test_sound_scripts_across_relaunches.py`.
