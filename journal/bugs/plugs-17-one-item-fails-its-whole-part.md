# plugs-17: one item fails its whole part

## How it showed

A tester of pools and connectors found it. An item of `f.map` raises a `BaseException` that is no `Exception`, and its whole part fails.

## Cause

A part catches only `Exception` and `CancelledError` for each item.

## Fix

Every exception is the item's own, apart from `KeyboardInterrupt`, `SystemExit` and the errors that the runtime must see.

## Tests

`plugs_17_`.

## Cost

None is known.
