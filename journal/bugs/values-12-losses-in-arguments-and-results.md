# values-12: an argument or a result lost what a global keeps

## How it showed

A tester of values and state found it. Overlapping slices were parted, and a subclass of a Polars frame lost its attribute.

## Cause

Only the pickler of functions applied those two rules.

## Fix

Every pickler checks a subclass's attributes, and `slices.dump` serves arguments, `put` values and results. Slices among a batch's items, or among a pool's arguments and results, are still parted, since several calls share one pickle there.

## Tests

`a_value_keeps_what_a_librarys_pickle`.

## Cost

A value with such slices is pickled twice, and is read from private memory.
