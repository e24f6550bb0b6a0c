# keeper-12: the scaler expects machines that have left

## How it showed

A tester of the operator's tools found it. A pool's `count` starts to fail, and its machines then leave. `tenure scale` still expects them, and starts no other pool.

## Cause

The scaler keeps the last good count, and plans tasks onto its missing machines.

## Fix

None has been built yet.

## Tests

`of_a_pool_that_had_machines_fails`.
