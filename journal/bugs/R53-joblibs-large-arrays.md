# R53: joblib's calls in one batch share a copy of a large array (open)

Found by a tester, in the review of e9aff426.

## How it showed

joblib's calls in one batch share a copy of a large array. Arrays in a long column are read-only.

## Cause

Files and lines are those of e9aff426.

- [connectors 6](../finds/connectors.md#6-joblib-the-copy-of-a-large-array-is-not-each-calls-own-and-is-shallow) has the cases and their causes.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 2 cases of R53 in `tests/bugs/open.txt`, from `test_connectors.py`. `pytest --runxfail tests/bugs -k "own_copy_of_a_large_array or arrays_in_a_large_column"` runs those and their controls.
