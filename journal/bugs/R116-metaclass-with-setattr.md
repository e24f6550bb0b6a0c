# R116: A class of the script is filled through its metaclass's `__setattr__`

Found by a tester, in the review of fb957a63.

## How it showed

The script's class has a metaclass with a `__setattr__`. Tasks raise if that forbids assignments, and have converted values if it converts them.

No fault is needed. `ProcessPoolExecutor` is right.

## Cause

Files and lines are those of fb957a63.

`_classes.py:383` and `_script_copy.py:379` fill the class by cloudpickle's `_class_setstate`, which calls `setattr`. A `class` statement does not.

## Fix

`_classes.assign` skips the `__setattr__` of the job's own metaclasses, as a `class` statement does. An installed one's still runs, since libraries such as `ctypes` rely on it.

## Tests

In `test_client_programs.py`. `pytest tests/bugs -k "metaclass_forbids_assignments"` runs the cases, which failed before, and their controls.

## Review

A metaclass that converts what is assigned, with a class that has a hash of its own, was right in tasks and in an Executor. Nothing was found.
