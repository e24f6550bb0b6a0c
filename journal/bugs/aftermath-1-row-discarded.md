# aftermath-1: a late import discards a task's buffered row

**Found by** a tester of the fixes of attempts, before they were released.

**How it showed.** A task wrote to a log, and then imported a module that opened it too.

**Cause.** Every buffer of that path was discarded.

**Fix.** Only the descriptors that the import opened are affected.

**Test.** `tests/attempts/test_files_that_workers_tidy.py`.
