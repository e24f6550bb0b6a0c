# plugs-10: Dask wrote where the caller could not see it

## How it showed

A tester of pools and connectors found it. `to_npy_stack` wrote to a relative folder under a `working_dir`, or `to_parquet` to `memory://`. The caller then read the earlier output.

## Cause

The check looked at the caller's absolute path, and not at the one that the task uses. It knew only local disks.

## Fix

The worker resolves the task's own path, and refuses one inside a node's copy of the job. A write to `memory://` is refused too. Both also hold for `store`.

## Tests

`plugs_10_`, `writes_where_the_caller_cannot_see`.

## Cost

Such graphs raise.
