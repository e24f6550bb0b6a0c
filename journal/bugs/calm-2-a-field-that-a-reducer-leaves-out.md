# calm-2: an item finds another's change of a field that a reducer leaves out

## How it showed

A tester of the fixes to pools and queues saw that the fix of ledger-41 had left this program with no test. An item of a batch changes the precision of a global `decimal.Context`, whose subclass has a `__reduce__` that leaves the precision out. The next item finds that change, with no error. 1acf5991 does the same.

## Cause

An object whose state is in native code is compared by its pickle, and this pickle does not have the field.

## Fix

If a subclass has another reducer than its native base, a worker's check of changes also reads the object as that base would be read. The comparison with the caller's object still goes by the subclass's reducer, since that says what a copy has.

A field that no native reducer shows stays unseen, as for any other object of a library.

## Test

`a_field_that_a_reducer_leaves_out` and `native_state_that_a_subclass_does_not_pickle`, in `tests/batches/test_changes_of_items.py`.

## Cost

Each check of such an object also runs its base's reducer.
