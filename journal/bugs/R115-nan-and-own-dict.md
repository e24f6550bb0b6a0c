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

None has been tried for `numpy.nan`. `pickle` asks no reducer about a float, so it takes a `persistent_id`, which would be called for every object.

## Tests

The cases of R115 in `tests/bugs/open.txt`, from `test_client_programs.py`. `pytest --runxfail tests/bugs -k "still_numpys_nan or own_dict_of_attributes"` runs those and their controls.

## Review

Mended: every dict of the job's class went through `_mappings.reduce`. That made a `put` of many three times as slow, and a trie of 300 levels could no longer be sent
(`nest_as_deep` in `tests/bugs/test_pinned_programs_and_classes.py`). One with no `__setitem__` now does so only if it is its own `__dict__`.
