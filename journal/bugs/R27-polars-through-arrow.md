# R27: a Polars frame arrives changed (open)

Found by a tester, in the review of e9aff426.

## How it showed

A Polars list that was set to null gets its elements back: 312 for 12. The sorted flag is dropped.

## Cause

Files and lines are those of e9aff426.

- [values 1](../finds/values.md#1-a-polars-list-that-was-set-to-null-gets-its-elements-back): python/tenure/_columns.py:34 sends `to_arrow`, which keeps what lies under a null. Line 57 rebuilds it with `polars.Series(name, array)`, which sets `FAST_EXPLODE` (False before, True after) although the column has nulls. That flag is Polars's slip, but its own pickle never meets it.
- [values 8](../finds/values.md#8-polarss-sorted-flag-is-dropped-and-a-reader-needs-pyarrow) has the cases and their causes.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 7 cases of R27 in `tests/bugs/open.txt`, from `test_values.py`. `pytest --runxfail tests/bugs -k "set_to_null or known_to_be_sorted or without_pyarrow"` runs those and their controls.
