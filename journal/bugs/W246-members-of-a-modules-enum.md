# W246: tasks miss a change to a member of a module's enum (partly open)

## How it showed

A module's enum gives each rating a default rate in `__init__`. The driver sets `Rating.A.loss = 0.3`, and a task has the old rate, with no error. An Executor is right.

## Cause

The search for variables left out an enum's attributes (`explore` in `_reach.py`), and a member is pickled by its name.

## Fix

A member that has attributes of its own counts as a variable. If it has changed, its attributes are sent (`_Member` in `_changes.py`), and the worker assigns those that differ from its own. Locks and generators stay behind.

## Still open

A member's `value` is not sent, since the enum looks its members up by it.

## Tests

"members of an enum that change between runs" in `tests/test_risk_programs.py`. `W246` there is expected to fail.

## Cost

As with any object of a module, a change to a member needs new workers. That includes the first use of a `cached_property` in the driver.
