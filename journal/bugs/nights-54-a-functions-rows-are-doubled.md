# nights-54: a relaunch doubles the rows that a checkpoint's function has inserted

**Found by** a tester of saved runs.

**How it showed.** A function inserted a row into an SQLite file, and each relaunch inserted it again.

**Cause.** A function that had written any file was called in every launch.

**The fix.** A function that has written a database, and has changed only files, is skipped while those stand. A database stands if only functions that added to it have touched it in this launch.

**Still open:** a function that also changes a variable, one that appends to a file or adds to a dataset, and a database that the script or a task has written in this launch. [What a relaunch checks](../what-a-relaunch-checks.md) says why that does not raise.

**Test.** `test_functions_that_insert_rows_are_skipped_only_while_those_are_there` in `tests/resuming/test_files_of_saved_tasks.py`.

**Cost.** Such a function no longer reads its own inputs again, like any other that is skipped.
