# user-1: every QuantLib date had the same digest

Found by a tester who ran a nightly job with QuantLib.

## How it showed

A restart after midnight mixed two valuation dates.

## Cause

The unreadable pointer inside a date counted as equal.

## Fix

An unread part makes a digest equal to no other. Dates and periods are read by their text. No other class is, since a `repr` may be rounded or cut.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`another_quantlib_date` and `cannot_be_read_is_named`, in `tests/resuming/`.
