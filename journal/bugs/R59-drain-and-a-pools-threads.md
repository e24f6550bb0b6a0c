# R59: a drain kills a pool's workers before their threads and finalizers end

Found by a tester, in the review of e9aff426.

## How it showed

A drain kills a pool's workers before their threads and finalizers end. 10 of 20 rows are missing.

## Cause

Files and lines are those of e9aff426.

- [operating 2](../finds/operating.md#2-a-drain-kills-an-executors-workers-without-their-threads-and-finalizers-and-the-writes-are-lost-silently): crates/core/src/node/mod.rs:439-442. `is_drained` looks at copies, farewells and owned results, and not at workers. crates/node/src/shell.rs:174 then kills them, so `_pool.finish()` never runs.

## Fix

A draining node sends `Finish` to its idle workers, and has drained only when all have exited (`Runner::finish_workers`). A worker then ends as a process pool's does: it runs
its finalizers, and waits for its threads, unless they are daemons. `Retire` would not do, since a plain task's worker refuses that for as long as it has any thread.

A pool's workers are told as soon as they are idle. The others are told when nothing else remains, since they may own results. The node keeps what any of them owns as it exits.

## Tests

- `test_a_drain_lets_a_pools_worker_finish_its_threads_and_finalizers` in `tests/bugs/test_operating.py`.
- `tests/bugs/test_drained_workers.py` has a plain task's thread, and a daemon.

## Cost

A thread that never ends and is no daemon, or a full `multiprocessing.Queue` that nobody reads, holds `tenure drain` up for ever, and SIGTERM until `--drain-timeout`. The node's log then says that such writes are lost.
It still exits with 0, and the job is not told. The protocol has a new message.

## Review

A tester drained nodes whose tasks had left threads, pools and queues, and compared with the build before the fix. The cases are in `tests/bugs/test_drain_endings.py`.

Two drains that used to end never did. Both are mended:

- A plain task's thread used a `multiprocessing` pool or queue. The finalizers closed that first, so the thread waited for ever. With a manager, it raised. Such a worker now waits for its threads first, as a script does. A pool's worker keeps the order of a process pool's.
- A signal had stopped an idle worker. A draining node now continues a stopped worker whose exit it waits for (`Effect::Continue`). Killing it would lose its writes.

Two were left, and have since been fixed (see below). The earlier build had them too:

- `Finish` begins the interpreter's shutdown while threads still run. A thread that then uses a `ThreadPoolExecutor`, `asyncio.to_thread` or a new `tenure.Executor` raises, and the drain counts as done. Waiting for the threads before the shutdown would
  hang on those that only the shutdown ends, such as an idle executor's, so a fix must tell the two kinds apart.
- If another job holds the drain up until its time runs out, plain tasks' workers are never told to finish, so their finalizers do not run. Each could be told once its own table is empty.

A third has been mended since: a drain that runs out of time now exits with 1. `test_a_node_leaves_nothing` pinned the 0 for a task that outlasts its drain, and now requires the 1.

Nothing was found with open thread pools, process pools, joblib pools or executors; with threads that submit tasks, read results, import the driver's modules or print; with no head; or with a fork server that was stopped or killed.
A pool's finalizers ran beside another job's paused driver, its `shutdown` waited for a draining worker's thread, and what that worker owned stayed readable.

## Review of the exit status

`test_a_node_leaves_nothing` is as strict as before, in the judgement of somebody who did not change it. It still requires one exact status for each ending, and its checks of what is left behind are unchanged.
Its task never finishes, so the 0 that it used to require reported a drain that had not happened.

## Outcome

Fixed. A plain task's worker now waits for its threads before it closes executors, and tells the executors' own threads by their modules' lists (`_pool.finish_threads`). A worker that owns and borrows nothing is told to finish at once.
`keeps_what_it_uses_through_a_drain` and `another_job_holds_the_drain_up` show both. A thread that submits to an executor for ever now holds a drain up, as any endless thread does.
A worker that owns or borrows a result still misses its finalizers if the drain runs out of time, which the node's exit status reports.

## Review of the outcome

Two regressions were found and mended. The cases are in `tests/bugs/test_review_of_endings_and_moves.py`.

- An idle worker was finished at once, and with it a server that its task had started as a daemon thread or a command. A running task that used the server failed for good (`server_of_an_idle_worker`).
  A plain task's worker now goes early only once its node runs no task. So it also misses its finalizers if a task outlasts the drain.
- A thread that a hook of `threading._register_atexit` stops was waited for before that hook ran, so the drain never ended (`thread_that_the_exit_stops`). Only the executors' hooks now run last.

Nothing was found on Python 3.11, 3.12.1 or 3.13.0 with open pools of threads or processes, loky, Dask or an Executor, nor with threads that join the main one and then fork or `put`.

A later review found nothing with timers, a thread that an executor's call starts, or hooks that join a thread or submit to an executor (`tests/bugs/test_review_of_graph_imports.py`). After a hook that raises, threads are not waited for, as in a script.
