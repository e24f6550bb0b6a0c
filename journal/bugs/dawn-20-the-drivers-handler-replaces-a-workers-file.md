# dawn-20: the driver's exit handler replaces a worker's file in native code

**Found by** a tester of saved runs.

**How it showed.** A module's handler saved its rows with Polars. The driver's copy replaced that file with an empty table.

**Cause.** Both the worker's list of such files and the driver's guard saw only Python's calls.

**The fix.** Both now use the watch on native libraries too. The driver's call fails, and the job exits with status 1.

**Test.** `dawn_20_` in `tests/resuming/test_files_across_ends_and_relaunches.py`.

**Cost.** None was found.
