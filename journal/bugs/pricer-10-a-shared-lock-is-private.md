# pricer-10: a module's lock, shared array or temporary file is each worker's own

## How it showed

A tester of pricing code found it. A locked count ended at 21 of 60, and writes to an array over a `RawArray` vanished.

## Cause

Each worker's import makes its own, and the comparison took locks and files for each process's own. A write to the array was undone like any other.

## Fix

A task raises when it uses such a lock or file, and at its end if it has written to such an array (`_state/unshared.py`). To have one is no error. A pool that stands for spawned processes is exempt.

## Tests

`test_10_` in `test_pricing_code.py`, and `a_modules_lock_of_multiprocessing_is_refused_only_when_it_is_used`.

## Cost

A module that uses one only within each process needs `local`.
