# dawn-4: writes through a file that the worker keeps open belong to no name

**Found by** a tester of saved runs.

**How it showed.** A worker kept its file or its connection in a cache, and the relaunched script cleared its output. 2 rows of 12 came back.

**Cause.** A file was noted only as it was opened.

**The fix.** Each task reports those of the worker's open files that have grown or changed while it ran. The first version missed a connection that was opened while a lower descriptor was briefly in use, which the file matrix showed once on Python 3.14. A connection or a native write now makes the worker list its descriptors again.

**Test.** `dawn_4_` in `tests/resuming/test_files_across_ends_and_relaunches.py`.

**Cost.** A module's own open log now counts among those files, unless it is `logging`'s.
