# ripple-10: a pool's `map` trusts the length of its iterable

## How it showed

A tester of the fixes to pools and queues found it. A pool's `map` is given an iterable whose `len` is not its number of items, such as a data frame. It leaves out items with no error if the length is less, and can wait for ever if it is more.

It is a regression of aa8a6bdd, but comes from the standard pool's own code. 1acf5991 read the iterable into a list first.

## Cause

The standard `_map_async` makes a list only of an iterable that has no `__len__`.

## Fix

`map` and `starmap` read their iterable into a list first. That costs one list of references.

## Test

`map_takes_all_the_items_whatever_the_length`, in `tests/connectors/test_what_a_pool_copies.py`.
