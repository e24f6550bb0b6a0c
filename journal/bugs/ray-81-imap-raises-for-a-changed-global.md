# ray-81: `imap` raises if a global changes while it reads an iterator (narrowed)

## How it showed

It was a known issue at 1acf5991. The script changed a global that the calls use, or the iterator filled a cache, and the later calls raised `StateError`.

## Cause

The earlier value had not been kept.

## Fix

It is kept now, as for [ray-83](ray-83-imap-sees-a-later-global.md). What is left is a variable of over 20,000 objects or 1 MiB that only the items' code uses, and that changes in place before any item has needed it. To copy those would copy the whole source of most iterators. Since [ripple-7](ripple-7-imap-pickles-what-its-iterator-uses.md), a variable that the job's own reducers would pickle counts as large too.

## Tests

`objects_outlast_a_change`, `a_method_that_fills_a_cache`. `a_large_variable_that_only_its_objects_use` is expected to fail.

## Cost

[The standard pool](../the-standard-pool.md) has the times.
