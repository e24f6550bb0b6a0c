# T4: a driver that heard nobody learned of a worker's death late

## How it showed

A driver was cut off from its whole cluster, and the worker that owned one of its handles died. Its `get` failed after 19 s, where promise 4 allows 10.

## Cause

A read gave up without a verdict only if its reader had evidence that it was not itself the one cut off.

## Fix

That of [T1](T1-provisional-errors.md#fix). A read of another process's handle fails after 8 s with the provisional `OwnerLostError`. The driver's own
handles still wait, with a warning.

## Tests

`hears_nobody` in `tests/bugs/test_deadlines.py`. T1's file lists [the tests that were replaced](T1-provisional-errors.md#tests), and has the review.

## Cost

A script that is blocked on a worker's handle through a cut of 8 s or more gets an error, and must read again. It used to wait for 19 s.
