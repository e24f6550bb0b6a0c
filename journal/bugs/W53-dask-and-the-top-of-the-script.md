# W53: Dask's tasks ignored `config.RATE = x` and the decimal context

## How it showed

With those lines at the top of the script, every scheduler of Dask's own used them, and tenure's did not.

## Cause

Dask's processes run the top of the script again. W5b and W10b had been given only to the Executor.

## Fix

Dask's workers inherit the same. Graphs that would start workers alike share them. Unlike Dask's processes, and like its threads, they also get changes made under the `__main__` guard.

## Tests

"Dask's tasks have what the top of the script has set" in `tests/test_pools.py`.

## Cost

Each `compute` reads the globals of the local modules, and starts new workers if they have changed since the last.

## Review

It held for changes between graphs, and leaked no setting.

It made `a_result_is_freed_once_its_readers_are_done` fail now and then. What the workers inherit was kept in the store for the whole run, and
whether it was large enough to count there depended on which tests had run before. Up to 8 KiB of it now travels with each call.
