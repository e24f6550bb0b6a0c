# resume-6: an added or removed argument was ignored

Found by a tester of saved runs.

## How it showed

`price.remote(bump=2)` got the value of `price.remote()`.

## Cause

An input was compared only if both launches had it.

## Fix

Such an argument refuses the launch, and such a variable has the name computed again.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`another_input_does_not_get`, in `tests/resuming/`.
