# strain-4: a store that is full for a few seconds breaks an `Executor(1)`

## How it showed

A tester of limits found it. An `Executor(1)`'s node has no room for a call's result for a few seconds. That call and all later ones raise `BrokenProcessPool`, which says that the worker was lost. No process had died, but the pool's state is gone.

## Cause

From reading: the call ends with `NoRoom` after 3 s, and its owner runs it again as it would any task. `only_worker.taking` sees a turn that has already returned, and raises `WorkerLostError`. An actor's answer waits for room instead (`actors/answers.rs`).

## Fix

The worker waits for room as an actor does. If it finds none, that call alone raises `ObjectLostError`, and the pool goes on. See [the only worker](../pool-of-one.md#a-result-in-passing-trouble), which also has the cost.

## Test

`only_worker_outlasts_a_full_store` and `runs_once_however_long_the_store_is_full` in `tests/store/test_work_beside_a_full_store.py`.
