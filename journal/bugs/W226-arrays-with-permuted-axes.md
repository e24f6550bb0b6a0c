# W226: a change inside an array with permuted axes is missed

## How it showed

A module had `CUBE = numpy.zeros((2, 3, 4)).transpose(1, 0, 2) * 2`, and the driver wrote to it. Tasks had the old numbers, with no error. With a subclass of `ndarray`, so had a pool.
It was found in the review of [W121](W121-arrays-of-the-jobs-classes.md), and is older than that fix.

## Cause

Such an array owns its memory, but is in neither C's order nor Fortran's. `_summaries.py` takes it for a slice with gaps, finds no base, and notes only its identity.

## Fix

An array has no gaps if some order of its axes is C's. Such an array is read in the order of its memory, without a copy.

## Tests

The three cases with `permuted` in `tests/test_sent_state.py` fail without the fix: a plain array, a slice of one, and one of the job's own class.

## Cost

Such an array is now read like any other when the driver looks for changes.

## Review

Arrays of objects, of records and of durations were right, as were masked, mapped, broadcast and empty ones, a new axis, slices, and a buffer that tasks fill. Nothing was changed.
