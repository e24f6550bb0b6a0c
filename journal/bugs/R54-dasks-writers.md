# R54: Dask repeats rows of a single file, and drops writes to a mapped file (open)

Found by a tester, in the review of e9aff426.

## How it showed

Dask's `to_csv(single_file=True)` repeats rows after a fault. Its writes to a mapped file are dropped.

## Cause

Files and lines are those of e9aff426.

- [connectors 8](../finds/connectors.md#8-dasks-own-operations-after-a-fault) has the cases and their causes.
- [connectors 7](../finds/connectors.md#7-dask-writes-to-a-mapped-file-are-dropped-silently): dask.py:105 `put` and task results skip `CallPickler`, `_mapped_inputs` (121) sees only a bare map, and `writable` then makes the copy writable.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 4 cases of R54 in `tests/bugs/open.txt`, from `test_connectors.py`. `pytest --runxfail tests/bugs -k "each_row_of_a_single_file or fills_a_mapped_file"` runs those and their controls.
