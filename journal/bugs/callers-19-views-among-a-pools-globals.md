# callers-19: globals that are views of each other are parted in joblib, Dask and builders

A tester of the clients and connectors found it at e24b8baa. Its model-labelled kind is "wrong answer".

## How it showed

The script has `LONG_END = CURVE[10:]` and `NAMES = QUOTES.keys()`. A joblib call or a Dask task wrote to `CURVE` and `QUOTES`, and neither view showed it. A per-worker builder missed the change to the dict. Plain tasks and an Executor are right. After `from market import CURVE`, a builder also changed a copy and not `market.CURVE`, which has no test.

`docs/state.md` says that a global keeps "the memory that overlapping slices share", and that its rule holds for joblib and Dask. The same loss in arguments is values-12.

## Cause

With no initializer, `Pool._pickle` in `_connectors/pool.py` pickles the globals as plain values, without the handling of views that `PiecePickler` has. A builder's globals are likewise pickled as a part of a `put` value. This comes from reading the code.

## Proposed fix

Keep views in every pickler that sends a function's globals.

Until then, make the view inside the call.

## Test

The test is `test_globals_that_are_views_of_each_other_stay_so` in `tests/connectors/test_methods_in_batches_and_graphs.py`.
