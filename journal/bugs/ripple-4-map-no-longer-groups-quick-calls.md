# ripple-4: a pool's `map` with a `chunksize` of 1 is a hundred times slower

## How it showed

A tester of the fixes to pools and queues found it. A pool's `map` with a `chunksize` of 1 makes a task of each quick call. 5,000 calls take 4 to 5 s, where they took 0.04 s.

It is a regression of aa8a6bdd. Two runs took 4.86 and 3.98 s, against 0.034 and 0.039 s at 1acf5991, on a busy machine. `starmap` took 3 to 6 times as long. The table of costs in the journal lacks this case.

## Cause

`Pool.map` no longer goes through `Executor.map`, which groups quick calls.

## Fix

With a `chunksize` of 1 and over four items for each worker, `map` and `starmap` use the grouping of `Executor.map`. Each call still has its own copies, its own error and its own place in the result. A pool with `maxtasksperchild`, a time limit, backups or `retry_exceptions` still makes a task of each call.

## Test

`quick_calls_share_tasks`, in `tests/connectors/test_what_a_pool_copies.py`.
