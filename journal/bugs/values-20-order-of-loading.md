# values-20: the objects of a large value were loaded in another order than pickle's

## How it showed

A tester of values and state found it. A `__setstate__` linked its object to the wrong curve.

## Cause

The native pickler writes its leaves first, and took instances whose loading runs their class's code.

## Fix

An instance with its own `__setstate__` or `__new__`, or with slots and a `__setattr__`, is a leaf.

## Tests

`a_large_value_are_loaded_in_pickles_order` and `in_the_order_that_pickle_gives`.

## Cost

Those instances go through the Python pickler. The analysis of the finds measured 27 ms against 1.6 ms for 10,000.
