# dawn-6: a native stream that the runtime refers to is never closed

**Found by** a tester of saved runs.

**How it showed.** A per-worker object or a cache held `pyarrow.output_stream`. Every row was lost, and `shutdown` raised nothing.

**Cause.** Python frees nothing that native code refers to, and the runtime's tables are such.

**The fix.** A worker that has a native file open lets go of its per-worker objects, its caches, its copies of the script's variables and its ledgers before it finalizes.

**Test.** `dawn_6_` in `tests/resuming/test_files_across_ends_and_relaunches.py`.

**Cost.** None was found.
