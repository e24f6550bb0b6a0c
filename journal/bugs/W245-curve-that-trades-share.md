# W245: in a pool, a changed curve is parted from the trades that share it (partly open)

## How it showed

A module has `CURVES = {"USD": Curve()}`, and a book of bonds that each hold that curve. The script sets the curve's rate. A call of an Executor or of Dask then bumps `CURVES["USD"]` and prices a bond again.
Every sensitivity is zero, with no error. `ProcessPoolExecutor` is right, and so are plain tasks. So is an Executor if the script has not changed the curve.

## Cause

Both variables have changed, and a pool pickles each on its own (`_Packer` in `_inheritance.py`). So each arrives with its own copy of the curve. [W181](W181-array-in-two-variables.md) is the same for an array that has a name of its own.

## Fix

The changed variables of one module that have a part in common are now sent in one pickle (`_Packer.join`). If a worker cannot load that, it loads each from its own pickle, as before.
A part that is itself a variable's value is left to the links of W181.

## Still open

Collections of different modules are still parted. A worker changes a module as it imports it, and a common pickle would import the second module in the middle of that. That was not built.

## Tests

"curves that trades share" and "a log that has a shared curve and cannot be loaded" in `tests/test_risk_programs.py`. `W245` there is expected to fail.

## Cost

By reasoning: a pool's start walks a module's changed variables if it has two or more, and those that share a part are sent twice.
