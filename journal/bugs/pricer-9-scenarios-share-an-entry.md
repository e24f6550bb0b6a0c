# pricer-9: scenarios that a counter numbers share one entry

## How it showed

A tester of pricing code found it. Every task got the first scenario's price.

## Cause

The counter was undone while the entry lasted, and the key's equality looked only at the number.

## Fix

An entry lasts only if its key's equality covers the whole key. [What a fill does](../what-a-fill-does.md) has the design. A counter that names a file, and a cache that is declared `local`, are not covered.

## Tests

`test_9_` in `test_pricing_code.py`, and `an_entry_lasts_only_if_equality_covers_its_key`.

## Cost

A sound key with an `__eq__` of the job's is computed again in each task. Declaring the cache `local` keeps it.
