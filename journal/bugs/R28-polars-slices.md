# R28: a few rows of a Polars frame carry their parent's buffers (open)

Found by a tester, in the review of e9aff426.

## How it showed

Ten rows of a Polars frame carry 65 MB of their parent, and overflow a store. The case `filter` passed in one run of three.

## Cause

Files and lines are those of e9aff426.

- [values 4](../finds/values.md#4-a-few-rows-of-a-polars-frame-carry-their-parents-whole-buffers): python/tenure/_columns.py:34. `to_arrow` exports the string views' shared buffers, and all that lies before an offset.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 4 cases of R28 in `tests/bugs/open.txt`, from `test_values.py`. `pytest --runxfail tests/bugs -k "ten_rows_of_a_polars_frame or ten_polars_rows_each"` runs those and their controls.
