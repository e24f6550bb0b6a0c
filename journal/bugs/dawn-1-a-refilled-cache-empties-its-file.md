# dawn-1: a cache that is filled again empties its open file

**Found by** a tester of saved runs.

**How it showed.** Tasks wrote to files that a cache kept open. 4 rows of 40 were left, with no warning.

**Cause.** The worker dropped the entry after each task, and the next task opened the same file with "w".

**The fix.** A worker that has such a file open may not fill a dropped entry again, so it is replaced. Files that an import or a builder has opened do not count.

**Test.** `dawn_1_` in `tests/resuming/test_files_across_ends_and_relaunches.py`.

**Cost.** Each such drop costs a worker, so a program that names its files by process id gets one for each task. Declaring the cache `local` avoids that.
