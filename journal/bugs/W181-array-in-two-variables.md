# W181: in a pool, a changed array that is also inside a dict becomes two (open)

## How it showed

A module has `CURVE` and `BOOK = {"curve": CURVE}`, and the script sets `CURVE[0] = 1`. In a pool's worker `BOOK["curve"] is CURVE` is false, so a call that writes to one
does not see that in the other. It happens to plain arrays, and since [W121](W121-arrays-of-the-jobs-classes.md) to those of the job's classes, which had kept their old numbers.

## Cause

Both variables have changed, and each is pickled on its own. The worker fills `CURVE` in place, and puts a copy in `BOOK`.

## Fix

None was tried. Keep the array in one place.

## Tests

`W181` in `tests/test_sent_state.py` is expected to fail.

## Cost

None.
