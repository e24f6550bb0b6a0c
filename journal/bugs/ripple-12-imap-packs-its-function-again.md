# ripple-12: `imap` sees later changes inside its function

## How it showed

A tester of the fixes to pools and queues found it. A pool's `imap` is given a bound method or a `partial`, and an array or an iterator of objects. If the script then changes that method's object or the `partial`'s arguments, later calls see the change.

It is no regression: 1acf5991 does the same. The standard pool also reads the function on a thread, so its result depends on timing.

## Cause

`Stream.pack` pickles the function again with each chunk of items that are not built in.

## Fix

It is narrowed. The fix of [ripple-11](ripple-11-imap-over-an-array-sees-later-globals.md) closes it for an array of numbers of up to 64 MiB. An iterator's objects may share parts with the function, so they still go in one pickle with it, and no fix has been tried for them. That case is expected to fail.

## Test

`imap_has_the_function_of_its_start`, in `tests/connectors/test_what_a_pool_copies.py`.
