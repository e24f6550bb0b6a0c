# R153: Two kinds of the script's typed classes cannot travel (open)

Found by a tester, in the review of 2abdb65e.

## How it showed

A task returns an instance of a `dataclass(slots=True)` that derives from a `Protocol` with `__slots__ = ()`. Reading it raises `AttributeError`, for good. If the protocol has no slots, the instance arrives with a second copy of each field in `vars()`, which goes stale.

A function whose annotation is a `TypedDict` that derives from another raises `TypeError` in the worker. So does a class that is generic in a `TypeVarTuple`, with `AttributeError`. The standard pool is right.

No fault is needed. It breaks C20, D30.

## Cause

Files and lines are those of 2abdb65e. The cause was read in the code.

`_classes.reduce` (`_classes.py:120`) gives a copy its slots only if the metaclass is from `__main__`, `abc` or `builtins`. On Python 3.11 a derived `TypedDict` has no `__orig_bases__`, so cloudpickle makes it from `dict`, which its metaclass refuses.

## Proposed fix

Allow the metaclasses of `typing` and of the job's modules. Make a `TypedDict` from its annotations, and reduce a `TypeVarTuple` as a `TypeVar` is.

## Tests

The cases of R153 in `tests/bugs/open.txt`, from `test_everyday_scripts.py`. `pytest --runxfail tests/bugs -k "typed_class_travels"` runs those and their controls.
