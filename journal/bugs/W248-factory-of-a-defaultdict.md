# W248: workers miss a new `default_factory` (open)

## How it showed

The script assigns to the `default_factory` of a module's `defaultdict`. Tasks and an Executor's calls get the old default for a missing key, with no error. `ProcessPoolExecutor` is right.

## Cause

A worker fills its own dict with the caller's entries and `__dict__` (`_refill` in `_inheritance.py`). The factory is in neither.

## Fix

None has been tried. Always taking the caller's factory would replace the module's own function by a copy, in programs that are right today. Assign a new `defaultdict` to the variable.

## Tests

The case `W248` in `tests/test_risk_programs.py` is expected to fail.

## Cost

None.
