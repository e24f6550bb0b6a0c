# plugs-5: the calls in a chunk of `imap` saw each other's changes

## How it showed

A tester of pools and connectors found it. `imap(f, range(8), 4)` gave other values than `map` with the same chunks.

## Cause

`imap` had a plain loop of its own.

## Fix

Every chunk of every method runs through `pool_worker.call_each`.

## Tests

`plugs_5_`.

## Cost

[The standard pool](../the-standard-pool.md) has the times.
