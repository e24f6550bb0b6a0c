# resume-3: a saved value followed another launch's order of a set (narrowed)

Found by a tester of saved runs.

## How it showed

A batch over a set of desks gave each desk another desk's result.

## Cause

The digest sorted the set, and parts were saved by position.

## Fix

Digests keep the order beside the value. If it differs, a batch's function is called and its items are compared, and any other value that has a list or an array is computed again.

A value with neither, such as `next(iter(DESKS))`, still has the old order. Computing those again too was built and undone. It repeats every name of a job that only tests membership, and it broke two tests that require no call. Nothing cheap tells iterating a set from looking into it. The case `[first]` of `follows_the_order_of_a_set` is expected to fail.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`batch_over_a_set` and `follows_the_order_of_a_set`, in `tests/resuming/`.
