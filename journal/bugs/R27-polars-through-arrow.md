# R27: a Polars frame arrives changed

Found by a tester, in the review of e9aff426.

## How it showed

A Polars list that was set to null gets its elements back: 312 for 12. The sorted flag is dropped.

## Cause

Files and lines are those of e9aff426.

- [values 1](../finds/values.md#1-a-polars-list-that-was-set-to-null-gets-its-elements-back): python/tenure/_columns.py:34 sends `to_arrow`, which keeps what lies under a null. Line 57 rebuilds it with `polars.Series(name, array)`, which sets `FAST_EXPLODE` (False before, True after) although the column has nulls. That flag is Polars's slip, but its own pickle never meets it.
- [values 8](../finds/values.md#8-polarss-sorted-flag-is-dropped-and-a-reader-needs-pyarrow) has the cases and their causes.

## Fix

Each column is written in Arrow's stream format, with its sorted flag (`_polars.py`). A reader maps it in place, or has Polars copy it if it lacks pyarrow.
A column in which a list, an array or a struct is null, or that has no elements at some level, is left to Polars's own pickle, as are the types that were before. That is now decided for each column, and not for the frame.
So are all lists and structs before Polars 1.44, since the fuzzer crashed 1.31 with them.

Polars's own pickle was not used for all, because it cannot be read in place, and splits a long column into chunks, whose floats add up to another sum.

## Tests

The tester's cases are in `test_values.py`. `pytest tests/bugs -k "set_to_null or known_to_be_sorted or without_pyarrow"` runs them and their controls.

`test_polars_frames` in `tests/test_value_fuzzer.py` compares random frames with their originals, by what `explode`, `arg_max` and others give.

## Cost

Storing a column takes one more copy. On a busy machine, a `put` of 2,000,000 rows (125 MB) took 85 ms instead of 31, and its `get` 0.8 ms instead of 0.5.
With 1,000 short columns, `put` took 33 ms instead of 23, and `get` 20 instead of 10. A column with a null list is copied when it is read. Each call that compares a global frame makes that one more copy too.
The sorted flag is no part of the digest, as it was not for the frames that Polars pickled.

## Review

Tried: sorted columns with nulls last, sorted lists, structs and bytes, names that look like patterns, literals, time zones, categories, a write to a delivered column, and rebuilds after a node was killed. Nothing was found.
