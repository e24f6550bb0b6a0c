# strain-4: a store that is full for a few seconds breaks an `Executor(1)`

## How it showed

A tester of limits found it. An `Executor(1)`'s node has no room for a call's result for a few seconds. That call and all later ones raise `BrokenProcessPool`, which says that the worker was lost. No process had died, but the pool's state is gone.

## Cause

From reading: the call ends with `NoRoom` after 3 s, and its owner runs it again as it would any task. `only_worker.taking` sees a turn that has already returned, and raises `WorkerLostError`. An actor's answer waits for room instead (`actors/answers.rs`).

## Fix

None has been built yet.

## Test

`only_worker_outlasts_a_full_store` in `tests/store/test_work_beside_a_full_store.py`.
