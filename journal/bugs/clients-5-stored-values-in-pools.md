# clients-5: a `put` value had old globals in a pool's call

## How it showed

A tester of batches and connectors found it. The call read 2, and the value's method read 1.

## Cause

Pools did not look at stored values.

## Fix

They make the same check as tasks. See [the manifest](../the-manifest.md).

## Tests

`the_globals_of_a_pools_call`.

## Cost

A call that needs such variables is pickled twice.
