# pricer-7: a task computes another number for a key that its caller has cached

## How it showed

A tester of pricing code found it. Every scenario's profit was 0, because each task cached its own base value.

## Cause

Only the mutable results of the script's caches were compared. A module's were compared after the task, which might have cleared them.

## Fix

A result is compared as its fill ends. The script's function carries the digests of its mutable results, and of its 256 oldest others. Without that bound, a driver that keeps filling a cache would send the function again at every call. So a later number is still not compared.

## Tests

`test_7_` in `test_pricing_code.py`.

## Cost

A time or a random id that the script has cached now raises in a task that asks for it.
