# resume-3: a saved value followed another launch's order of a set

Found by a tester of saved runs.

## How it showed

A batch over a set of desks gave each desk another desk's result.

## Cause

The digest sorted the set, and parts were saved by position.

## Fix

Digests keep the order beside the value. If it differs, a batch's function is called and its items are compared, and any other value that has a list or an array is computed again.

A value with neither, such as `next(iter(DESKS))`, is computed again too, if any of the job's code runs in the driver. A first try repeated every name of a job that only tests membership, and was undone.
Now `uses.py` shows from the bytecode that a set is only used with `in`, `len` or `sorted`, and its order then does not count. The cost is that a set which is an argument, or is inside an object, has such a name computed again.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`batch_over_a_set` and `follows_the_order_of_a_set`, in `tests/resuming/`.
