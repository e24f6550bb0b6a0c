# plugs-18: an open executor misses two changes

## How it showed

A tester of pools and connectors found it. The script replaces a function's `__code__`, or changes an enum member's list, while an `Executor` is open. Later calls have the old ones.

## Cause

A pool sends a function's code and an enum's values only once.

## Fix

A function's code, and an enum member's value that cannot be hashed, are now variables of their own, so each call carries them as they are.

## Tests

`plugs_18_`.

## Cost

A call carries the code of each of the script's functions twice.
