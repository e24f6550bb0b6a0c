# dawn-10: several kinds of input are not recorded

**Found by** a tester of saved runs.

**How it showed.** The script rewrote an input, and old and new results were mixed. The task mapped it for updates, opened it in another folder or through a link, or its name ended in `.py`.

**Cause.** The worker left out those opens, kept relative paths until the task's end, and stored only real paths.

**The fix.** Every open that can read counts, apart from an import's. Its path is made absolute at once, and the links on its way are recorded.

**Test.** `dawn_10_` in `tests/resuming/test_files_across_ends_and_relaunches.py`.

**Cost.** None was found.
