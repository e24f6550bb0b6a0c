# ripple-1: an item's `StopIteration` ends `Batch.values` with no error

## How it showed

A tester of the fixes to pools and queues found it. An item of a batch raises `StopIteration`, as `next` does for an empty iterator. A loop over `batch.values()` ends there with no error, so a sum or a list lacks that item and all the later ones.

It is a regression of 6341eaeb. 1acf5991 raised `RuntimeError`. It also happens if the error comes from a fixed argument, a handle among the items, or an earlier batch.

## Cause

A task's error is also an instance of its cause's class. `_Values.__next__` is no generator, so an error that is a `StopIteration` comes out of it as the end of the values.

## Fix

`_Values.__next__` raises a `RuntimeError` from an error that is a `StopIteration`, as a generator does. That covers every source of the error, and costs nothing.

## Test

`an_items_error_does_not_pass_for_the_end`, in `tests/batches/test_values_after_an_error.py`.
