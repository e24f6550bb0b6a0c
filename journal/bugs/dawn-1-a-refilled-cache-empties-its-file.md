# dawn-1: a cache that is filled again empties its open file

**Found by** a tester of saved runs.

**How it showed.** Tasks wrote to files that a cache kept open. 4 rows of 40 were left, with no warning.

**Cause.** The worker dropped the entry after each task, and the next task opened the same file with "w".

**The fix.** A worker that has such a file open may not fill a dropped entry again, so it is replaced. Files that an import or a builder has opened do not count.

Each remote function has its own copy of the script's caches, so a second function emptied such a file too. Now its task raises `StateError` before the file is opened. That is seen only for Python's `open`, and while the first copy has the file open.

**Test.** `dawn_1_` in `tests/resuming/test_files_across_ends_and_relaunches.py`.

**Cost.** Each such drop costs a worker, so a program that names its files by process id gets one for each task. Declaring the cache `local` avoids that.
