# W226: a change inside an array with permuted axes is missed (open)

## How it showed

A module had `CUBE = numpy.zeros((2, 3, 4)).transpose(1, 0, 2) * 2`, and the driver wrote to it. Tasks had the old numbers, with no error. With a subclass of `ndarray`, so had a pool.
It was found in the review of [W121](W121-arrays-of-the-jobs-classes.md), and is older than that fix.

## Cause

Such an array owns its memory, but is in neither C's order nor Fortran's. `_summaries.py` takes it for a slice with gaps, finds no base, and notes only its identity.

## Fix

None has been tried. An array that owns its memory has no gaps, so `ravel("K")` should read it without a copy. Make it with `numpy.ascontiguousarray`.

## Tests

`W226` in `tests/test_sent_state.py` is expected to fail.

## Cost

None.
