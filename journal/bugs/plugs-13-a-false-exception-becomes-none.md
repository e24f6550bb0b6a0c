# plugs-13: an exception that is false became `None`

## How it showed

A tester of pools and connectors found it. `Pool.apply` returned `None` for a call that raised an exception of length 0.

## Cause

`Future.result` tests the exception's truth.

## Fix

`Pool` uses the standard results, and the futures of the `Executor` and of joblib test for `None`.

## Tests

`plugs_13_`.

## Cost

None is known.
