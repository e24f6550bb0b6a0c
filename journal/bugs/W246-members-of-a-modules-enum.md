# W246: tasks miss a change to a member of a module's enum (open)

## How it showed

A module's enum gives each rating a default rate in `__init__`. The driver sets `Rating.A.loss = 0.3`, and a task has the old rate, with no error. An Executor is right.

## Cause

By reading: the search for variables leaves out an enum's attributes (`explore` in `_reach.py`), and a member is pickled by its name.

## Fix

None has been tried. Keep the rates in a dict whose keys are the members.

## Tests

The case `W246` in `tests/test_risk_programs.py` is expected to fail.

## Cost

None.
