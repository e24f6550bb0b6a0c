# R53: joblib's calls in one batch share a copy of a large array

Found by a tester, in the review of e9aff426.

## How it showed

joblib's calls in one batch share a copy of a large array. Arrays in a long column are read-only.

## Cause

Files and lines are those of e9aff426.

- [connectors 6](../finds/connectors.md#6-joblib-the-copy-of-a-large-array-is-not-each-calls-own-and-is-shallow) has the cases and their causes.

## Fix

If a batch leads to a large array, each of its calls is pickled apart (`_pool.Apart`), and is loaded just before it runs. An array of objects is no longer stored for sharing.

## Tests

`own_copy_of_a_large_array` and `arrays_in_a_large_column` in `tests/bugs/test_connectors.py`, and `returns_its_own_copy` in `test_connector_writes.py`.

## Cost

One copy of the array, and one pickle of the function, for each call and not for each batch. An array of objects is sent with every batch.
Calls of one batch still share their small arguments, as under loky.
