# R153: Two kinds of the script's typed classes cannot travel

Found by a tester, in the review of 2abdb65e.

## How it showed

A task returns an instance of a `dataclass(slots=True)` that derives from a `Protocol` with `__slots__ = ()`. Reading it raises `AttributeError`, for good. If the protocol has no slots, the instance arrives with a second copy of each field in `vars()`, which goes stale.

A function whose annotation is a `TypedDict` that derives from another raises `TypeError` in the worker. So does a class that is generic in a `TypeVarTuple`, with `AttributeError`. The standard pool is right.

No fault is needed. It breaks C20, D30.

## Cause

Files and lines are those of 2abdb65e. The cause was read in the code.

`_classes.reduce` (`_classes.py:120`) gives a copy its slots only if the metaclass is from `__main__`, `abc` or `builtins`. On Python 3.11 a derived `TypedDict` has no `__orig_bases__`, so cloudpickle makes it from `dict`, which its metaclass refuses.

## Fix

A class whose metaclass is `typing`'s gets its slots too. A derived `TypedDict` is made from `TypedDict` itself, and a `TypeVarTuple` [travels by value](R47-bytecode-of-newer-pythons.md#fix).

## Tests

They are in `test_everyday_scripts.py`. `pytest tests/bugs -k "typed_class_travels"` runs those and their controls.
