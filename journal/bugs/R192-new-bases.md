# R192: tasks missed a class's new `__bases__`

Found by a reviewer as a lead, and repeated at db4d1e7c.

## How it showed

The script assigned `Bond.__bases__` after a first call. Later tasks still inherited from the old base, with no error.

## Cause

The watch did not compare the bases, and a worker that had made its copy of the class never set them again.

## Outcome

Fixed. The bases of a class that is sent by value are now watched, sent and restored with its attributes (`_watch.py`, `_classes.py`, `_loaded.py`).
An Executor's worker keeps the bases that it first had, as a forked one does. The test is `has_the_bases` in `tests/bugs/test_globals_and_values.py`.

## Cost

One more comparison for each such class, at a call and as a task starts.

## Review

Tried: generic, slotted, enum, `TypedDict` and `NamedTuple` classes, bases from a factory, and a base and its subclass that change places. Nothing was found in those.
The bases now follow the rules for attributes. So a `put` value brings those that its class had at the `put`, and what a task assigns does not reach another function's tasks.
