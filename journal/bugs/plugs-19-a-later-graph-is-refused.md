# plugs-19: a later graph is refused

## How it showed

A tester of pools and connectors found it. The script changes a class between two Dask graphs. Later graphs that pass its instances between steps raise `StateError`.

## Cause

A pool's task dates its results by the time at which its runner was first pickled.

## Fix

A graph's results, and those of joblib, are dated by the pool's start, after the script's changes so far have been noticed. An `Executor` is unchanged, since its workers keep their own copy of the script. So the tester's second case, a handle that an `Executor`'s call has `put`, is not fixed, and has no test.

## Tests

`plugs_19_`.

## Cost

None is known.
