# nights-51: a relaunch skips tasks whose rows the script has deleted

**Found by** a tester of saved runs.

**How it showed.** A script dropped one table of two, or deleted rows from a database with a write-ahead log. The saved tasks did not run again.

**Cause.** A database counted as lost only if all its tables were empty.

**The fix.** A task reports each table's highest row id, before and after. If this launch has changed the database, and a table has lost all the rows of saved tasks, their names are computed again. If it has lost only some, the launch raises. A command's words are also looked for in each folder that it names.

**Still open:** rows on a server, rows that tasks only update, rows that are deleted from the middle of a table, and files that a command does not name.

**Test.** `the_script_drops_one_table_of_two` in `tests/resuming/test_ordinary_nights.py`, and `tests/resuming/test_file_matrix.py`.

**Cost.** 1,000 tasks that each insert a row took 1.5 to 1.6 s, in place of 0.9 to 1.0 s.
