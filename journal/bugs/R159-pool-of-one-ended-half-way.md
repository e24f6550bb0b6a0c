# R159: a drain or a crowded node ends the worker of an open `Executor(1)`, and its rows are written twice

Found by a tester, in the review of 2abdb65e.

## How it showed

An initializer registered a finalizer that writes a list of rows, and each call added a row. After a drain, the file had 0 1 2 0 1 2 3 4 5. It had the same **with no fault**, when another job
ran a recursion 30 tasks deep on that node between two calls.

A call started a thread, and a later call set the flag that stops it. With `tenure drain` between the two, neither the command nor the executor's `shutdown` returned.

The doubled rows after a drain are a regression: 94359da6, from before the fix of R59, writes each row once.

It breaks N5, N7, D8, F1, F3, O2.

## Cause

Files and lines are those of 2abdb65e.

`finish_workers` (crates/core/src/runner/lives.rs:228) and `surplus` (crates/core/src/runner/pool.rs:275) end an idle worker as if its pool had ended, so it runs its finalizers and waits for its threads.
The next worker is given the state from before that. The flag is set only there, and `_wait_for_workers` (python/tenure/_executor.py) waits for the old one.

## Fix

- **A crowded node keeps an open pool's only worker.** That refuses `Retire`. The workers of a pool that has ended are sent `Finish`, which none can refuse.
- **A drain still ends it,** so its finalizers run, once. The next call raises `BrokenProcessPool`, by the rule of [R158](R158-finalizers-and-threads-of-a-checkpoint.md).
- `shutdown` does not wait for a worker that the pool could not go on from.

## Tests

In `tests/bugs/test_moves_and_departures.py`:

- `test_a_pool_of_one_writes_its_buffered_rows_once`
- `test_a_pool_of_one_shuts_down_though_its_node_drains_before_a_call_stops_its_thread`

## Cost

Each open `Executor(1)` keeps a process, as a standard pool does. If its owner dies, that lasts until the job ends. A thread that only a later call would have stopped holds the drain up,
like any that never ends ([R59](R59-drain-and-a-pools-threads.md#cost)).

## Review

Mended, a regression with no loss: a crowded node asked the worker to retire after each half second of idleness, and a call that came before the refusal started another worker.
Beside 20 idle pools, 13 of 15 calls raised `BrokenProcessPool`, since the initializer kept the time (`pauses_between_its_calls`). The worker now owns a small value, and a node asks no owner.
It would be more direct to tell the node which groups have one worker.

That mend moved a garbage collection, and so showed an older race: a piece that was freed between the look and the pickle made the checkpoint unmovable (`script_has_assigned_again`). It is now left out.
