# attempts-13: a child from an older thread outlives its parent

**Found by** a tester of attempts and workers.

**How it showed.** A task submitted a child through Dask's pool, which an earlier task had started. After the parent's time limit, the child ran beside the retry's.

**Cause.** A thread worked for the task that had started it, so the child had no parent.

**Fix.** Each call in a `ThreadPoolExecutor` or a `multiprocessing.pool.ThreadPool` works for the task that submitted it. The cost is one more Python call, which was not timed.

**What is left.** Nothing shows whose work a thread takes from a queue or a list of the program's own. To count its children as the running task's would cancel those that it submits for its own finished task, which nothing would submit again.

**Test.** `test_a_child_from_an_older_thread_is_dead_before_its_parent_runs_again` and `test_a_child_from_an_older_pool_ends_with_its_parent`.
