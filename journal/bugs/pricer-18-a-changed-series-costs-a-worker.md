# pricer-18: a changed series costs a worker

## How it showed

A tester of pricing code found it. 24 tasks that bumped a module's `pandas.Series` took 13 s.

## Cause

The ledger could undo a change to a frame in place, but not one to a series.

## Fix

It treats both alike. Before pandas 3 a write in place still costs a worker, since the ledger's shallow copy shares the memory.

## Tests

`test_18_` in `test_pricing_code.py`.

## Cost

None was seen.
