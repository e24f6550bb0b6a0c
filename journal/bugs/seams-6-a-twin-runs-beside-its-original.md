# seams-6: a twin runs beside its original once the lender is back

## How it showed

A reviewer of the core's design found it. With no head, a lender stalled for 11 s and came back. A task that it had handed over ran as the original, and 26 s later its twin started beside it.

## Cause

The twin had strayed because its input had. It waited for one lease, but a live lender's lease is renewed.

## Fix

The twin's owner asks the lender's node until that says that the original has ended. See [the design](../hand-over-at-any-size.md).

## Tests

`its_original_once_the_lender_is_back`.

## Cost

A twin that cannot run confined waits for as long as the original runs.
