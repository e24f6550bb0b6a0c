# attempts-13: a child from an older thread runs beside its parent's retry (open)

**Found by** a tester of attempts.

**How it showed.** A task submitted a child through a pool of Dask's threads that was older than the task. After the parent's time limit, that child ran beside the retry's child. The tester noted that the documents disagreed about this case.

**Cause**, as the tester gave it. `on_submit` in `node/requests.rs` counts a call as a child only if the task started the thread that made it.

**Test.** `tests/attempts/test_remains_of_attempts.py` has `test_a_child_from_an_older_thread_is_dead_before_its_parent_runs_again`. That file's `OPEN_CASES` lists what still fails.
