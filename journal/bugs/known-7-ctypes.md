# known-7: a result that came through `ctypes` is lost with its node

Found by a tester of rebuilds.

## How it showed

A ready result of plain data could not be read after its node's death, because its rebuild differed.

## Cause

Only extension modules made a worker doubted, and `ctypes` loads none for the library that it calls.

## Fix

A worker is doubted once code outside the trusted packages has looked up a function through `ctypes`. The interpreter's own functions do not count: at first they did, and fsspec's import sent all of Dask's results to the driver. A doubted worker's results take twice the room. A function that a preloaded library looked up in the fork server is not seen. Neither is plain Python that differs from run to run, which only a copy of every result would cover.

## Test

`tests/rebuilds/test_results_of_native_libraries.py`.

## Why plain data has no fix short of `keep=True`

Two tasks can return the same bytes from the same operations, though only one of them repeats: the other has used an address or the clock. A second run may match by chance, and a third differ.
So no test of the value or of a run tells them apart, and only a copy of every result would save both. That would give up rebuilding from lineage, and promise 1 covers only deterministic tasks.
