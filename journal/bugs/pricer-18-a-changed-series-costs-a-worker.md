# pricer-18: a changed series costs a worker

## How it showed

A tester of pricing code found it. A task's change to a module's `pandas.Series` costs a worker.

## Cause

The ledger can undo a change to a frame in place, but not one to a series.

## Fix

None has been built yet.

## Tests

`a_modules_small_series_costs_no_worker`.
