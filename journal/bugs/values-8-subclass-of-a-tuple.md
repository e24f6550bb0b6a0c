# values-8: a tuple's subclass arrived with other items

## How it showed

A tester of values and state found it. In a value of 32 objects or more, `("desk49",)` became six letters.

## Cause

The native pickler took any tuple with no `__dict__` for a named tuple.

## Fix

It takes only the classes that `namedtuple` has made, and their plain subclasses.

## Tests

`a_tuples_subclass_with_empty_slots` and `in_the_order_that_pickle_gives`.

## Cost

None was measured, and none is expected.
