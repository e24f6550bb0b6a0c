# pricer-12: two printing options neither travel nor end with their task

## How it showed

A tester of pricing code found it. A report had `...` for its middle columns.

## Cause

`display.max_columns` was taken for a property of the terminal, and NumPy's `formatter` was left out since it holds functions.

## Fix

Both travel and are undone. The formatter is pickled, as pandas' `float_format` is.

## Tests

`test_12_` in `test_pricing_code.py`.

## Cost

None was seen.
