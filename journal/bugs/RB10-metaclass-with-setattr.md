# RB10: A class of the script is filled through its metaclass's `__setattr__` (open)

Found by a tester, in the review of fb957a63.

## How it showed

The script's class has a metaclass with a `__setattr__`. Tasks raise if that forbids assignments, and have converted values if it converts them.

No fault is needed. `ProcessPoolExecutor` is right.

## Cause

Files and lines are those of fb957a63. The cause was read in the code, and not confirmed by a patch.

`_classes.py:383` and `_script_copy.py:379` fill the class by cloudpickle's `_class_setstate`, which calls `setattr`. A `class` statement does not.

## Fix

Proposed, and not tried. Assign with `type.__setattr__` if the metaclass is the job's own.

## Tests

The cases of RB10 in `tests/bugs/open.txt`, from `test_client_programs.py`. `pytest --runxfail tests/bugs -k "metaclass_forbids_assignments"` runs those and their controls.
