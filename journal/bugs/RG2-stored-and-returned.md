# RG2: `dask.array.store` with `return_stored=True` leaves a target in memory unfilled (open)

Found in the review of [R54](R54-dasks-writers.md), and repeated at db4d1e7c.

## How it showed

The array that it returns is right. But the target, a NumPy array in the driver's memory, keeps its old contents, with no error.

## Cause

Each task fills its own copy of the target. Without `return_stored` that is refused (`_dask_operations.py`).

## Outcome

Tried. It was refused with `return_stored` too, which mended `dask_fills_a_target`. That broke `dask_returns_what_it_has_stored`, which reads only the returned array and is right today.
The two differ only in what the script reads afterwards. Both are in `tests/bugs/test_globals_and_values.py`, and the first is expected to fail.
