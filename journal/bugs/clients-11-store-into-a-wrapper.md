# clients-11: Dask's `store` wrote to copies, and succeeded

## How it showed

A tester of batches and connectors found it. The target wrapped an array in memory.

## Cause

A list of classes was refused, and all others were accepted.

## Fix

The task raises if its write has changed the pickle of its copy of the target. A target that maps a file, or cannot be pickled after the write, is accepted.

## Tests

`a_store_into_an_array_like` and `dask_stores_only_into_a_target_that_outlives_its_copy`.

## Cost

A target that writes to a file, and also records its writes in a list, is refused. Its counters, names and paths do not count (arrival-2).
