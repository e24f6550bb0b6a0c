# W247: a pool's call fails while a module's function is a mock (open)

## How it showed

A what-if run uses `mock.patch("pricing.get_rate", return_value=0.1)`. A call of an Executor or of Dask raises `RecursionError`, after about 20 s on a busy machine. `ProcessPoolExecutor` is right, and so are plain tasks.

## Cause

The pool fails to pickle the mock, and then packs its attributes one by one (`_Packer._pack` in `_inheritance.py`). That does not end, probably because the attempts make the mock grow new children.

## Fix

None has been tried. Patch with a plain function.

## Tests

The case `W247` in `tests/test_risk_programs.py` is expected to fail.

## Cost

None.
