# dawn-12: a launch forgets that the one before it found a file lost

**Found by** a tester of saved runs.

**How it showed.** The second launch was killed after it had filled a lost database again in part. The third ended with 2 rows of 6.

**Cause.** The loss was not stored, and the new file was as large as the old one.

**The fix.** The loss of a shared file is written to the index before any task runs. What earlier launches recorded for that file then no longer counts.

**Test.** `dawn_12_` in `tests/resuming/test_files_across_ends_and_relaunches.py`.

**Cost.** A launch waits for one write to its run for each shared file that it finds lost.
