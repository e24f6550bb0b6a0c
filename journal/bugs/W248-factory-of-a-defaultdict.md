# W248: workers miss a new `default_factory`

## How it showed

The script assigns to the `default_factory` of a module's `defaultdict`. Tasks and an Executor's calls get the old default for a missing key, with no error. `ProcessPoolExecutor` is right.

## Cause

A worker fills its own dict with the caller's entries and `__dict__` (`_refill` in `_inheritance.py`). The factory is in neither.

## Fix

One was built and undone (98ac9581): the worker took the caller's factory if that had other code, or other numbers in its closure or its defaults. Always taking the caller's factory would replace the module's own function by a copy, in programs that are right today. Assign a new `defaultdict` to the variable.

## Tests

The case `W248` in `tests/test_risk_programs.py` is expected to fail.

## Cost

None.

## Review

A factory that counts in its closure looked new, and was replaced by a copy. That was parted from the other functions of its closure, and read old values of the module's globals. A factory with a process id as its default gave the driver's. All three are right without the fix, so it was undone.
"members, factories and keys of each process" in `tests/test_risk_programs.py` now guards against that.

## With patches

[Patches](R41-routes-to-a-modules-setting.md#fix) have narrowed it. Tasks now have the new factory.

## With patches for pools

[Pools now get patches too](R41-patches-for-pools.md). They have the new factory, so this is fixed.
