# R193: a module that a Dask graph imports misses its initializer, if the script mentions threads

Found by the reviewer of [a test that depended on its order](R50-inputs-before-the-set-up.md).

## How it showed

A graph's initializer set an environment variable, and a module that only a function imports read it. Dask's processes gave `5`, and tenure gave `None` with no error.
It took the word `Thread` anywhere in the script, and a change to any module.

## Cause

A pool's worker imports such modules ahead of time, since other threads would see earlier values during a late import (`_imported_by_threads`). It did so before the initializer. A process that is spawned does so after it.

## Fix

Unless the pool stands for a fork, those imports come after the initializer and before the first call. A thread that the initializer itself starts may now meet one of them.

## Tests

`only_a_graph_imports` in `tests/bugs/test_globals_and_values.py`.
