# R28: a few rows of a Polars frame carry their parent's buffers

Found by a tester, in the review of e9aff426.

## How it showed

Ten rows of a Polars frame carry 65 MB of their parent, and overflow a store. The case `filter` passed in one run of three.

## Cause

Files and lines are those of e9aff426.

- [values 4](../finds/values.md#4-a-few-rows-of-a-polars-frame-carry-their-parents-whole-buffers): python/tenure/_columns.py:34. `to_arrow` exports the string views' shared buffers, and all that lies before an offset.

## Fix

The stream of [R27](R27-polars-through-arrow.md) has only a slice's own rows. Strings whose buffers are over twice their size, and those inside lists and structs, are written in Arrow's older layout, which copies their text.
A column that is left to Polars's own pickle has whatever that has, which for strings inside a list or a struct can be the parent's text.

## Tests

The tester's cases are in `test_values.py`. `pytest tests/bugs -k "ten_rows_of_a_polars_frame or ten_polars_rows_each"` runs them and their controls.

`test_a_few_polars_rows_leave_their_parent_behind` in `tests/test_value_fuzzer.py`.

## Cost

The text of such strings is read in place, but each reader builds 16 bytes of its own for each.

## Review

Tried: rebuilds of filtered, sliced and grouped frames with long strings, after a node was killed. Nothing was found.
