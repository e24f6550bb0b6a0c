# R170: Dask's `store` into the caller's memory is dropped in two more cases

Found by a tester, in the review of db4d1e7c.

## How it showed

`dask.array.store(x, target, lock=False)` leaves the target all zeros, with no error, if it is a SciPy sparse array, or a NumPy array and `return_stored=True` is given. Dask's synchronous scheduler fills it. Its process scheduler was not tried.

No fault is needed. It breaks D31, N6, and api.md's "`store` into an array in memory raises".

## Cause

Files and lines are those of db4d1e7c, under `python/tenure`. The cause was read in the code.

`_store_chunk` (`_dask_operations.py:100`) refuses only a `numpy.ndarray`, and not with `return_stored`.

## Fix

A target of SciPy or pandas is refused as NumPy's is, and `return_stored` makes no difference. A program that stored into memory only to read the returned array now raises too, as api.md says.
It differs from the wrong one only in what it reads afterwards, so a case that required its answer was not kept.
A target of the program's own class is not refused, since its `__setitem__` may write to a file.

## Tests

They are in `test_clients_fourth_review.py`. `pytest tests/bugs/test_clients_fourth_review.py -k "stores_into_the_callers"` runs those and their controls.

## Review

Stores into a mapped file and into the program's own class behave as before, with and without `return_stored`. Nothing was found.
