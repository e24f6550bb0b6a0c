# dawn-7: a finished task's process or pipe is killed at the job's end

**Found by** a tester of saved runs.

**How it showed.** The rows of a `multiprocessing.Process`, of a pipe to `gzip` and of a call in a process pool were lost with no error.

**Cause.** A worker counted only threads as its tasks' work.

**The fix.** A task waits for its calls in a `ProcessPoolExecutor`. A worker waits 60 s for its tasks' processes that are no daemons. It closes the pipes to its commands, and waits 15 s for those that the job's own code has started, and that do not answer on a pipe. `shutdown` raises if one is cut short or lost.

**Test.** `dawn_7_` in `tests/resuming/test_files_across_ends_and_relaunches.py`.

**Cost.** A server that a task leaves must be a daemon, or must not be given a pipe for its input. Otherwise `shutdown` raises after that wait.
