# callers-7: a task used the fallback for which an earlier one had been refused

## How it showed

A second tester of batches and connectors found it. A loader returned 0 for a file that only the driver has, and a cache or a per-worker object kept that.

## Cause

The missed file was remembered only for the one function, and the worker lived on.

## Fix

Such a worker takes no more tasks, unless it is an actor's or a pool's only one.

## Tests

`a_fallback_that_was_refused_is_not_kept`.

## Cost

Each such failure starts a new worker.
