# nights-54: a relaunch doubles the rows that a checkpoint's function has inserted

**Found by** a tester of saved runs.

**How it showed.** A function inserted a row into an SQLite file, and each relaunch inserted it again.

**Cause.** A function that had written any file was called in every launch.

**The fix.** A function that has written a database, and has changed only files, is skipped while those are exactly as it left them. A wider rule gave wrong numbers (morrow-1).

**Still open:** a function that also changes a variable, one that appends to a file or adds to a dataset, and a database that anybody has written since, even another function. [What a relaunch checks](../what-a-relaunch-checks.md) says why that does not raise.

**Test.** `test_a_function_that_inserts_rows_is_skipped_only_while_its_database_is_as_it_left_it` in `tests/resuming/test_files_of_saved_tasks.py`.

**Cost.** Such a function no longer reads its own inputs again, like any other that is skipped.
