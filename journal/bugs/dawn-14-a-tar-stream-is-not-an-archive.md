# dawn-14: an open tar stream is not taken for an archive

**Found by** a tester of saved runs.

**How it showed.** A per-worker object was a tar file of the mode `w|gz`. Its tasks did not raise, and it could not be read after its node's death.

**Cause.** Such a stream writes to a bare descriptor, so the search for open files did not reach it.

**The fix.** The worker gives it a file object, and the task then raises `StateError`, as the manual says.

**Test.** `dawn_14_` in `tests/resuming/test_files_across_ends_and_relaunches.py`.

**Cost.** A job that kept such a stream open, and had no fault, now gets that error.
