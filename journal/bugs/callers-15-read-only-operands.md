# callers-15: a reduction succeeds or fails by the size of its parts

A tester of the clients and connectors found it at e24b8baa. Its model-labelled kind is "other promise".

## How it showed

The items are lists, and the function turns its first operand into an array and adds in place. Eight items gave the right sum with `chunksize` 1 or 8, and raised "output array is read-only" with 2. Likewise an array among a map's items is writable only if its part also has a SciPy matrix, which has no test.

`docs/batches.md` says that "No value depends on the parts' sizes" (P139). It says the same of the operands of `reduce`.

## Cause

`_merge` in `_batches/reduction.py` gets a block that another task made as a read-only view, and one that it made itself as a writable array. This comes from reading the code.

## Fix

An operand that has a view of the store is copied into writable memory, so `operator.iadd` also works on arrays. That costs a copy of each such part and block. The case of the SciPy matrix is unchanged: its neighbours' arrays are writable, which nothing promises.

## Test

The test is `test_a_reduction_that_adds_in_place_works_whatever_the_parts` in `tests/batches/test_items_against_single_calls.py`.
