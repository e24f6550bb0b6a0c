# resume-25: a refused launch spoiled the run

Found by a tester of saved runs.

## How it showed

After a launch with the wrong date, one with the right date was refused too.

## Cause

The refused launch had saved an earlier name.

## Fix

It now records that it was refused, and a launch that differs from its names computes them again. Dropping its names was rejected, since a harmless difference late in the night would lose hours. A refusal that a task raises, for the value behind a handle, is not recorded.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`wrong_date_was_refused`, in `tests/resuming/`.
