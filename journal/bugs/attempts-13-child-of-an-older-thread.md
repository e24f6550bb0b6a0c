# attempts-13: a child from an older thread outlives its parent

**Found by** a tester of attempts and workers.

**How it showed.** A task submitted a child through Dask's pool, which an earlier task had started. After the parent's time limit, the child ran beside the retry's.

**Cause.** A thread worked for the task that had started it, so the child had no parent.

**Fix.** Each call in a `ThreadPoolExecutor` works for the task that submitted it. The cost is one more Python call, which was not timed.

**What is left.** Nothing shows whose work a thread takes from a queue of the program's own, or from `multiprocessing.pool.ThreadPool`.

**Test.** `test_a_child_from_an_older_thread_is_dead_before_its_parent_runs_again`.
