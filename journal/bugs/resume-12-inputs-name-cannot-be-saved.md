# resume-12: the inputs of a name that cannot be saved were not compared

Found by a tester of saved runs.

## How it showed

Names that stemmed from such a value kept the old date.

## Cause

It has the cause of resume-7.

## Fix

The value's digest is saved, and names that stem from it are computed again if that differs.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`checkpoint_that_cannot_be_saved`, in `tests/resuming/`.
