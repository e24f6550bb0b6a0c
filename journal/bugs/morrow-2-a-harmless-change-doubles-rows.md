# morrow-2: a change that loses nothing has names computed again, which doubles their rows

**Found by** a tester of the fixes to saved runs.

**How it showed.** The script adds a footer to a task's file, removes a task's empty scratch folder, starts in a new temporary folder, changes the mode of a shared file, or prunes old rows and runs `VACUUM`. A relaunch computes the names again with only the usual notice, and what their tasks append or insert is there twice. It is a regression since 1acf5991.

**Cause.** `losses.py` takes each of these for evidence of a loss: a written file that has grown, a folder from `os.mkdir`, any relative path, a new ctime, and a lower row id. The case of the mode also hits runs that 1acf5991 has saved.

**The fix.** Each of these now needs real evidence.

- A file that has only grown, or a folder that has gone, does not count against a name that has appended or inserted.
- A relative path does not tie a name to its folder if the task wrote that file and removed it.
- A shared file is not taken as rewritten if its time lies between its tasks' last write and this launch.
- Each task stores the version of the schema and a checksum of the table's last row. Lower row ids are no loss if the version has changed and all those rows are still there.

**Test.** `a_change_that_loses_nothing` and `a_vacuum_doubles_no_rows` in `tests/resuming/test_sound_scripts_across_relaunches.py`.

**Cost.** A name that appends is back to what 1acf5991 did in two cases: a footer that the script adds in every launch is there twice (dawn-19), and an empty folder that has gone is not made again (dawn-15). To compute it again would double its rows. A task that adds rows opens its database once more. By reasoning, a loss is missed if the schema has changed and older rows equal those that were deleted.

**Still open:** that footer. `a_footer_is_added_once` shows it. Three fixes were weighed, and none was built.

- To cut the file back to the size that its task left would give the right answer. But nothing records who has added the rest, and a command that the task left running would lose its output for good.
- To raise when the script opens such a file to append would refuse a script that adds a second, different line after its relaunch.
- To record the script's own appends would tell those cases apart. It needs a new version of saved runs.
