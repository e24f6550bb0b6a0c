# R115: `numpy.nan` in a global becomes another object, and a dict that is its own `__dict__` becomes two (open)

Found by a tester, in the review of fb957a63.

## How it showed

The script has `MISSING = [None, numpy.nan]`, and in a task `numpy.nan in MISSING` is false. A global with `self.__dict__ = self` has two tables there, so an attribute misses a change to its item.

No fault is needed. `ProcessPoolExecutor` is right. W171 is only about arguments.

## Cause

Files and lines are those of fb957a63.

`pickle` writes a float by value. `_mappings.set_state` restores `self.__dict__ = self`, but is used only for a class with its own `__setitem__` (`_mappings.py:20`).

## Fix

The dict is fixed: `_mappings.reduce` now takes every dict of the job's class that can have attributes.

For `numpy.nan`, see the outcome below.

## Tests

They are in `test_client_programs.py`. `pytest tests/bugs -k "still_numpys_nan or own_dict_of_attributes"` runs those and their controls.

## Review

Mended: every dict of the job's class went through `_mappings.reduce`. That made a `put` of many three times as slow, and a trie of 300 levels could no longer be sent
(`nest_as_deep` in `tests/bugs/test_pinned_programs_and_classes.py`). One with no `__setitem__` now does so only if it is its own `__dict__`.

## Outcome

Fixed for the globals of a task's function, and for an Executor. There `numpy.nan` and `math.nan` now go by their names. An Executor's variables had a `persistent_id` already. A task's function is pickled once more with one, but only if its first pickle has a NaN.
That is its cost, with a Python call for each object in such a function. In an argument or a result, a NaN is still another object, as in a process pool.

A global that only an argument's method reads comes with that argument, so it still has a copy. So has one under joblib or Dask. Nothing was tried for those, and `argument_finds_numpys_nan` is expected to fail.

The tests are `still_numpys_nan`, and `each_nan` in `tests/bugs/test_globals_and_values.py`.

## Review of the outcome

Tried: a NaN in an enum, a dataclass, a set, a frame and a module's table, beside slices and child tasks, and in a function that fails to load. No regression was found.
Sending a global list of three million floats with one NaN took 0.9 s of the driver's time in place of 0.5 s.
