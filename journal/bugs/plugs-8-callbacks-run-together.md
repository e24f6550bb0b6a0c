# plugs-8 and reports-5: the callbacks of `map_async` ran at the same time

## How it showed

A tester of pools and connectors found it. Callbacks that added to one total gave 45 for 360.

## Cause

Each map had a thread of its own.

## Fix

One thread delivers all results for as long as the pool lasts.

## Tests

`plugs_8_`, `the_callbacks_of_maps_run_one_at_a_time`.

## Cost

[The standard pool](../the-standard-pool.md) has the times.
