# keeper-12: the scaler expects machines that have left

## How it showed

A tester of the operator's tools found it. A pool's `count` began to fail, and its idle machines left. Tasks waited for them, and the next pool was not started.

## Cause

The last good count stayed in force, and its machines that were not in the cluster counted as on their way.

## Fix

A pool whose `count` fails has no machines on their way.

## Tests

`pool_that_had_machines`.

## Cost

If `count` fails for two rounds while machines are booting, the next pool starts some too.
