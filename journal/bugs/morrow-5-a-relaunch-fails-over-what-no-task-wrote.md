# morrow-5: a relaunch fails over rows or files that no task has written

**Found by** a tester of the fixes to saved runs.

**How it showed.** The script clears a table of progress that it wrote while tasks ran, and the relaunch raises `ResumeError`. Or it has removed an input from a folder that a task renamed, and the task runs again and raises `FileNotFoundError`. It is a regression since 1acf5991.

**Cause.** `_added_rows` gives a task every table that grew while it ran, whoever wrote it. `_states` counts all the contents of a renamed folder as written by the task.

**The fix.** A file in a renamed folder counts only if it changed while that task ran, or has the size and time of a file that a named task of the run has written.

**Still open:** the table of progress. Row ids do not show who has added a row, so this case looks like a task that fills two tables of which the script clears one. To let it pass would lose those rows silently (nights-51), which is worse than an error that names its remedy.

**Test.** `clear_a_table_that_only_it_writes` and `remove_an_input_from_a_folder` in `tests/resuming/test_sound_scripts_across_relaunches.py`.

**Cost.** A file that a plain task has written, and whose folder a named task renames, is not checked.
