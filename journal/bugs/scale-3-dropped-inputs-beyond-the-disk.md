# scale-3 (known-9): dropped inputs are discarded once the driver's disk is full

Found by a tester of large jobs.

## How it showed

One node died, and 49 to 57 of 200 deterministic results could not be rebuilt, since their kept inputs had been dropped.

## Cause

The driver fetched dropped inputs until its disk was full. The rest were archived, and a store drops archived copies at will.

## Fix

A dropped value keeps its two copies while a recipe needs it. The simulator checks that at rest. [The design](../copies-on-two-machines.md) has the cost. The other half of known-9, an unflushed download to disk, was not found in the code: `Arrivals::on_arrived` flushes a second copy before it counts.

## Test

`dropped_inputs_exceed` in `tests/rebuilds/test_dropped_kept_inputs.py`.
