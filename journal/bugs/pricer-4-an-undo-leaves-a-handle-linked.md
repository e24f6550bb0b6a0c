# pricer-4: a base scenario is priced on the last scenario's curve

## How it showed

A tester of pricing code found it. A market relinked a handle only if its own record of the rate differed. A later task got 0.8187 for 0.8607.

## Cause

The worker undid the record and could not undo the link. Only `setValue` was known as one of QuantLib's writers.

## Fix

The worker sees a command to an object that lasts and cannot be read. If that task has also changed a variable that any code reads, the cached objects are dropped, or the worker is replaced. [What a fill does](../what-a-fill-does.md) has the design. A free function such as `setCouponPricer` is not seen, which is known-25.

## Tests

`test_4_` in `test_pricing_code.py`, and the fork oracle's `tasks_with_caches`.

## Cost

A task that sets both a lasting quote and a module's setting builds its market again. Declaring the setting `local` avoids that.
