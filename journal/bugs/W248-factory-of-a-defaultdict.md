# W248: workers miss a new `default_factory` (partly open)

## How it showed

The script assigns to the `default_factory` of a module's `defaultdict`. Tasks and an Executor's calls get the old default for a missing key, with no error. `ProcessPoolExecutor` is right.

## Cause

A worker fills its own dict with the caller's entries and `__dict__` (`_refill` in `_inheritance.py`). The factory is in neither.

## Fix

The worker takes the caller's factory if that has other code, another name, or other numbers in its closure or its arguments (`_outline_of`). Otherwise it keeps its own, since a copy would not read the module's live globals. A call also notices a change of the factory alone.

## Still open

Two factories that differ only in a string or an object count as one. Those may be a path or a generator of the worker's own. A subclass of `defaultdict` keeps its factory too.

## Tests

"factories of dicts that change between runs" in `tests/test_risk_programs.py`. `W248` there is expected to fail.

## Cost

None that was measured.
