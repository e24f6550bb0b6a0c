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

A thread that never ends and is no daemon, or a frozen worker, holds `tenure drain` up for ever, and SIGTERM until `--drain-timeout`. The node's log then says that such writes are lost.
It still exits with 0, and the job is not told. The protocol has a new message.
