# R49: tasks raise after a change to settings, under a spawned driver, or for a global in a class's body (open)

Found by a tester, in the review of e9aff426.

## How it showed

Tasks raise after a change to settings with `__getattr__`, under a spawned driver, or for a global in a class's body.

## Cause

Files and lines are those of e9aff426.

- [modules 13](../finds/modules.md#13-one-change-to-settings-whose-class-has-__getattr__-fails-every-later-task): _changes.py:567 unpickles all changes at once, and pickle's look-up of `__setstate__` recurses on the empty copy. Fix: send in-place changes as attributes, and confine a failure to its variable.
- [client 11](../finds/client.md#11-smaller-ones) has the cases and their causes.

## Fix

[Patches](R41-routes-to-a-modules-setting.md#fix) have mended the settings with `__getattr__`, which are no longer copied. The globals that a class's body reads now travel with the script's function that defines it (`_quoted.py`).
For a spawned driver, see the outcome below.

## Tests

The cases of R49 in `tests/bugs/open.txt`, from `test_client.py` and `test_modules.py`. `pytest --runxfail tests/bugs -k "looks_up_its_attributes or can_be_a_driver or may_use_the_scripts_globals"` runs those and their controls.

## Review

A dataclass that a task defines read a changed global in its body, beside fields that are named like globals which cannot be pickled. Nothing was found.

## Outcome

Tried. A spawned driver's `__mp_main__` was pickled by value, and both cases of `can_be_a_driver` passed. But the rules for the script's globals know it only as `__main__`.
So a `put` value's method read a rate of 0 in the scenarios 1 and 2, with no error, where today's code raises. It was not kept. Teaching each of those rules the other name was not tried.
