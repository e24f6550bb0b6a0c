# W245: in a pool, a changed curve is parted from the trades that share it

## How it showed

A module has `CURVES = {"USD": Curve()}`, and a book of bonds that each hold that curve. The script sets the curve's rate. A call of an Executor or of Dask then bumps `CURVES["USD"]` and prices a bond again.
Every sensitivity is zero, with no error. `ProcessPoolExecutor` is right, and so are plain tasks. So is an Executor if the script has not changed the curve.

## Cause

Both variables have changed, and a pool pickles each on its own (`_Packer` in `_inheritance.py`). So each arrives with its own copy of the curve. [W181](W181-array-in-two-variables.md) is the same for an array that has a name of its own.

## Fix

One was built and undone (2fd459f1): a module's changed variables that share a part were sent in one pickle. Have the trades look their curve up by its key.

## Tests

The case `W245` in `tests/test_risk_programs.py` is expected to fail.

## Cost

None.

## Review

Late imports, large arrays and classes with their own pickling were tried. A trade whose `__setstate__` looks its curve up in `CURVES` was loaded before the worker had the new `CURVES`, and so had the old rate, with no error. It is right without the fix, so the fix was undone. A pool's start with 400,000 records also took 6.8 s for 4.3 s, in one run.
"trades that look their curve up as they are loaded" in `tests/test_risk_programs.py` now guards against that.

## With patches for pools

[Pools now get patches too](R41-patches-for-pools.md). The shared curve is changed in place, so this is fixed.
