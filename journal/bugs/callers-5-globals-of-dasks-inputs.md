# callers-5: the methods of a Dask task's input missed its globals

## How it showed

A second tester of batches and connectors found it. The task had set a rate that the method reads.

## Cause

Only a task's own function gave its globals to results, and here that is the scheduler's.

## Fix

A call of joblib or Dask enters its globals as a task does. See [the manifest](../the-manifest.md).

## Tests

`share_the_globals_of_dasks_task`.

## Cost

None was measured, and none is expected.
