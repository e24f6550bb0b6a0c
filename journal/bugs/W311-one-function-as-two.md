# W311: in a pool, one function of the script's becomes two (open)

## How it showed

The script has `rates.rate = lambda: 2`, and then imports a module with `from rates import rate`. In an Executor's call, `pricer.rate is rates.rate` gives `False`, and a dict that the import keyed by that function does not find it.
Both copies compute the same. Tasks are right.

Since the fix of [W256](W256-mocks-with-autospec.md#review), a wrapper with `functools.wraps` does the same, also if the script has put it in a module's dict. Workers used to ignore it, so both places had the real function.

## Cause

By reading, a pool's worker loads the variable once for the import and again among the later changes, and each load makes a new function.

## Fix

None has been tried, for lack of time. One is left to try: load each such function once in a worker. Until then, define it in a module, or compare names.

## Tests

The cases `W311` in `tests/test_risk_programs.py` are expected to fail.

## Cost

None.
