# ripple-12: `imap` sees later changes inside its function

## How it showed

A tester of the fixes to pools and queues found it. A pool's `imap` is given a bound method or a `partial`, and an array or an iterator of objects. If the script then changes that method's object or the `partial`'s arguments, later calls see the change.

It is no regression: 1acf5991 does the same. The standard pool also reads the function on a thread, so its result depends on timing.

## Cause

`Stream.pack` pickles the function again with each chunk of items that are not built in.

## Fix

If the function has objects of its own, `imap` copies at once whatever it can read without running the program's code or waiting: a collection, an array of up to 64 MiB, an iterator over one of those, and `zip` or `enumerate` of such iterators.

For any other iterator, such as a generator, the function is still read with each chunk of objects. That is the moment at which the standard pool reads it, and a program may rely on it: a generator may fill the table that the function looks in. A function that was copied at the start would miss those entries.

## Test

`imap_has_the_function_of_its_start` and `imap_reads_its_function_after_each_item_of_a_generator`, in `tests/connectors/test_what_a_pool_copies.py`.

## Cost

With such a function, `imap` over such an iterator returns only once it has copied all the items, as it does for a list.
