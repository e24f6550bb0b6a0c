# W175: a changed variable no longer shares objects with a `put` value (open)

## How it showed

Desks added themselves to a global list, and each was given to `put` as it was made. In a task, `self in DESKS` was false for all but the last, with no error.
A bond kept the global `MARKET` in an attribute, and the script added an entry to that after the `put`. What a method wrote through the attribute was then missing from the global.
Both programs were right before [W164](W164-variables-of-an-earlier-put.md) was fixed.

## Cause

A variable that has changed since the `put` is sent with the function, so it is another copy than the one in the value.

## Fix

Dicts and sets with such keys, and sentinels, are left as they were at the `put`. That was not done for lists and attributes, since every change to a list of trades would be missed.
The fix of W164 stays: without it, each scenario of `for RATE in rates` has the first rate. Give the value to `put` after the last change.

## Tests

The two `W175` cases in `tests/test_one_process.py` are expected to fail.

## Cost

None.
