# W246: tasks miss a change to a member of a module's enum

[Patches](R41-routes-to-a-modules-setting.md#fix) have since mended the rest, and its tests pass. What follows describes the earlier state.

## How it showed

A module's enum gives each rating a default rate in `__init__`. The driver sets `Rating.A.loss = 0.3`, and a task has the old rate, with no error. An Executor is right.

## Cause

By reading: the search for variables leaves out an enum's attributes (`explore` in `_reach.py`), and a member is pickled by its name.

## Fix

One was built and undone (c1f6be17): a changed member's attributes were sent, and assigned in the worker. Keep the rates in a dict whose keys are the members.

## Tests

The case `W246` in `tests/test_risk_programs.py` is expected to fail.

## Cost

None.

## Review

Once the driver had read a member's `cached_property`, tasks got all its attributes, such as a folder that is named after the driver's process. A member that counts its uses cost a new worker for each of 12 calls. Both programs are right without the fix, so it was undone.
"members, factories and keys of each process" in `tests/test_risk_programs.py` now guards against that.
