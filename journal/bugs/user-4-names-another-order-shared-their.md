# user-4: names in another order shared their draws

Found by a tester who ran a nightly job with QuantLib.

## How it showed

Four scenarios had only two values.

## Cause

A generator whose state differed was taken to have no seed.

## Fix

A variable's generator is an input. A global one counts as seeded once it has had a state from which a saved call drew, and a name that comes elsewhere in its sequence is computed again.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`come_in_another_order`, in `tests/resuming/`.
