# RB9: `numpy.nan` in a global becomes another object, and a dict that is its own `__dict__` becomes two (open)

Found by a tester, in the review of fb957a63.

## How it showed

The script has `MISSING = [None, numpy.nan]`, and in a task `numpy.nan in MISSING` is false. A global with `self.__dict__ = self` has two tables there, so an attribute misses a change to its item.

No fault is needed. `ProcessPoolExecutor` is right. W171 is only about arguments.

## Cause

Files and lines are those of fb957a63. The cause was read in the code, and not confirmed by a patch.

`pickle` writes a float by value. `_mappings.set_state` restores `self.__dict__ = self`, but is used only for a class with its own `__setitem__` (`_mappings.py:20`).

## Fix

Proposed, and not tried. Send `numpy.nan` and `math.nan` by name, which takes a `persistent_id`. Use `_mappings.reduce` whenever `vars(obj) is obj`.

## Tests

The cases of RB9 in `tests/bugs/open.txt`, from `test_client_programs.py`. `pytest --runxfail tests/bugs -k "still_numpys_nan or own_dict_of_attributes"` runs those and their controls.
