# callers-9: joblib, Dask and builders miss an argument that is a key in a module

A tester of the clients and connectors found it at e24b8baa. Its model-labelled kind is "wrong answer".

## How it showed

`desks.RATES` equals only itself, and is a key of `desks.LIMITS`. As an argument of a joblib call, a Dask task or a per-worker builder, its lookup gave 0 for 4, with no error. A plain task raises `StateError`.

`docs/state.md` says that the call raises if an argument, or a part of a `put` value, is such a key in a module, and that the rule holds for joblib and Dask.

## Cause

With no initializer, `Pool._pickle` in `_connectors/pool.py` uses `CallPickler`, which does not collect such arguments as `ArgumentPickler` does. Why the check misses the value behind a per-worker handle was not traced. This comes from reading the code.

## Proposed fix

Make the check of `_script_globals/keys.py` for every pool's calls and for a builder's arguments.

Until then, give the class an `__eq__` and a `__hash__`.

## Test

The test is `test_an_argument_that_is_a_key_in_a_module_is_found_or_refused` in `tests/connectors/test_methods_in_batches_and_graphs.py`.
