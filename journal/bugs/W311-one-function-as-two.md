# W311: a function of the script's in a module's variable is a copy (open)

## How it showed

The script has `rates.rate = lambda: 2`, and then imports a module with `from rates import rate`. In an Executor's call, `pricer.rate is rates.rate` gives `False`, and a dict that the import keyed by that function does not find it.
Both copies compute the same. Tasks are right.

The script assigns a function that keeps a cache in one of the script's globals. Each task sets a rate, clears that cache and prices. It gets the worker's first price, with no error. A pool's calls did too.

Both showed in the reviews of a fix for [W256](W256-mocks-with-autospec.md#review), and are the same without it. A wrapper with `functools.wraps` has neither, since workers ignore it.

## Cause

By reading, a pool's worker loads the variable once for the import and again among the later changes, and each load makes a new function.
The second has not been traced. The function behaves as if it had its own copy of the script's globals.

## Fix

None has been tried, for lack of time. One is left to try: load each such function once in a worker, with the globals of the call. Until then, define it and its cache in a module.

## Tests

The cases `W311` in `tests/test_risk_programs.py` are expected to fail.

## Cost

None.

## With patches

[Patches](R41-routes-to-a-modules-setting.md#fix) have narrowed it. In a task, such a function now reads the data that the task has under the same names (`Borrowing` in `_globals.py`). What it assigns itself stays its own.

## With patches for pools

[Pools now get patches too](R41-patches-for-pools.md). In a pool the function is one object. What is left is the task's half: `function_in_a_module_assigns` in `tests/test_pool_patches.py`.

## Outcome

Tried. `Borrowing` was made to pass each assignment on to the running task's globals. That changed nothing, since Python's `STORE_GLOBAL` does not call the `__setitem__` of a dict's subclass.
What is left to try is to make the function anew with each task's globals, and to put it into all its holders.
