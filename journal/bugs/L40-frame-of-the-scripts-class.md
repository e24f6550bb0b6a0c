# L40: a global frame of the script's own class was refused by a pool

## How it showed

The call raised `PicklingError`, if the class derives from `DataFrame` and has no `_constructor`.

## Cause

The frame is copied before it is pickled, and that copy is a plain `DataFrame`.

## Fix

The copy is given the frame's class and its `_metadata` (`_script.py`).

## Tests

"a global frame may be of the script's own class" in `tests/test_pools.py`.

## Cost

None.

## Review

It held for a `Series` subclass, a class whose `__init__` takes other arguments, `attrs`, and a `_constructor` that names another class.
