# W245: in a pool, a changed curve is parted from the trades that share it (open)

## How it showed

A module has `CURVES = {"USD": Curve()}`, and a book of bonds that each hold that curve. The script sets the curve's rate. A call of an Executor or of Dask then bumps `CURVES["USD"]` and prices a bond again.
Every sensitivity is zero, with no error. `ProcessPoolExecutor` is right, and so are plain tasks. So is an Executor if the script has not changed the curve.

## Cause

Both variables have changed, and a pool pickles each on its own (`_Packer` in `_inheritance.py`). So each arrives with its own copy of the curve. [W181](W181-array-in-two-variables.md) is the same for an array that has a name of its own.

## Fix

None has been tried. Have the trades look their curve up by its key.

## Tests

The case `W245` in `tests/test_risk_programs.py` is expected to fail.

## Cost

None.
