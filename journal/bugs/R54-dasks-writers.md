# R54: Dask repeats rows of a single file, and drops writes to a mapped file

Found by a tester, in the review of e9aff426.

## How it showed

Dask's `to_csv(single_file=True)` repeats rows after a fault. Its writes to a mapped file are dropped.

## Cause

Files and lines are those of e9aff426.

- [connectors 8](../finds/connectors.md#8-dasks-own-operations-after-a-fault) has the cases and their causes.
- [connectors 7](../finds/connectors.md#7-dask-writes-to-a-mapped-file-are-dropped-silently): dask.py:105 `put` and task results skip `CallPickler`, `_mapped_inputs` (121) sees only a bare map, and `writable` then makes the copy writable.

## Fix

**Mapped files.** Every value that a graph stores, and every result of joblib's, is checked for arrays over shared memory. They arrive read-only, and so do their views in later tasks
(`GuardingPickler`). The special case for a bare map is deleted.

**Writers** (`_dask_operations.py`). The graph is searched before any task is submitted.

| Writer | Now |
|---|---|
| `to_csv` with `single_file=True` or `mode="a"`, `to_hdf` to one table or with `append=True`, `to_sql` | Refused, since they append. |
| `store` into an array in memory | Raises, since each task has only a copy. |
| `store` and `to_hdf` under Dask's own lock | Refused, as before. |
| Other `to_csv` and `to_hdf`, `to_json`, `to_parquet`, `to_orc`, `to_textfiles`, `to_avro`, `to_npy_stack`, `to_zarr`, `to_tiledb` | Allowed. Each task writes a whole file or region under a fixed name. These were not run under faults. |

A graph that stores into the very region that it reads is still not safe to repeat, and nothing in the graph shows that.

## Tests

`each_row_of_a_single_file` and `fills_a_mapped_file` in `tests/bugs/test_connectors.py`, and `test_connector_writes.py`.

`test_dask_writes_each_row_once_when_one_partition_is_large[one]` expected a single file to be written. It now expects the refusal, and no file.

## Cost

The refused writers are refused on one machine too. Each result is pickled once more, without copying its arrays. A slice of a writable map is read-only for tasks and for the caller.

## Review

35 programs of joblib and Dask were compared with loky and with Dask's synchronous scheduler, and graphs over mapped files were rebuilt after their node was killed.
Apart from the refusals, one answer differed: `store(..., return_stored=True)` returns the right array, but leaves a target in memory unfilled and raises nothing.
Other views of a mapped file were still copied, which is [R110](R110-other-views-of-a-mapped-file.md).
