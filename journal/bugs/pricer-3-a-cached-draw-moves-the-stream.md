# pricer-3: a task's numbers depend on whether it hit a cache

## How it showed

A tester of pricing code found it. A cached table of shocks differed in each worker, and rebuilds raised `NondeterministicTaskError`.

## Cause

A fill drew from its task's stream, and its entry lasted all the same.

## Fix

A fill has streams of its own, which follow from the job, the cache and the key. If it has to use the task's, its entry does not last. A hand-written memo that draws with no seed raises. [What a fill does](../what-a-fill-does.md) has the design.

## Tests

`test_3_` in `test_pricing_code.py`, and the first part of `test_fills_of_caches.py`.

## Cost

Each miss takes longer. The design's page has the figures.
