# ledger-4: A task's call waits for ever behind one of its worker's last task

A tester of the core found it. Its kind is "crash or hang" (model-labelled).

**How it showed.** Plain use: a task returns `log.add.remote(count.remote(log))`, and `count` itself calls `log`.
`count` runs on the worker that its parent has just left. Its call waits behind the parent's, which waits for `count`. Of 20 such tasks on four CPUs, 19 had no result after 45 s. With a new worker for each task the program finishes.

**The promise.** A program that would finish with unlimited workers finishes.

**The cause.** `on_submitted` and `advance` in `owner/actors/calls.rs` keep one line for each process and actor, and send only its first call. So the order of calls binds separate tasks that happen to share a worker.

**The fix.** A line notes where each task's calls begin. A task's first unsent call may pass the waiting calls of earlier tasks. No program could rely on that order, since it does not choose which tasks share a worker.

**The test.** See `test_a_call_does_not_wait_behind_one_of_its_workers_last_task` in `tests/ray_core/test_actors_among_tasks.py`.
