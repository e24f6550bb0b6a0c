# resume-14: a sentinel in a saved value lost its identity

Found by a tester of saved runs.

## How it showed

A count of the quotes that are not `market.MISSING` went from 1 to 2.

## Cause

The pickle made a new `object()`, and the digests that check it do not see identity.

## Fix

A module's sentinel is saved by its name, and the value is put again as in resume-1. A value with any other plain `object()` is not saved. Saving by name alone was not enough, since a task's result copies the sentinel.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`sentinel_in_a_saved_value`, in `tests/resuming/`.
