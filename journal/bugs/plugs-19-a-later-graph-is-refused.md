# plugs-19: a later graph is refused

## How it showed

A tester of pools and connectors found it. The script changes a class between two Dask graphs. Later graphs that pass its instances between steps raise `StateError`.

## Cause

A pool's task dates its results by the time at which its runner was first pickled.

## Fix

None has been built yet.

## Tests

`plugs_19_`.
