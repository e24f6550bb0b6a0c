# R147: A module's object inside one of the script's values is a copy

Found by a tester, in the review of 2abdb65e.

## How it showed

The script has `def work(rate=pricing.MISSING)`, or a dict with that value. In an Executor's call the module does not recognise its own sentinel. The standard pool and tasks are right.

The script has `HAIRCUTS = {Kind.SWAP: 5}`, where `Kind.SWAP` is an instance that a module keeps in its class. In a call and in a task, `HAIRCUTS.get(Kind.SWAP, 0)` gives 0. W171 is about keys in arguments.

No fault is needed. It breaks D30, M5.

## Cause

Files and lines are those of 2abdb65e. The cause was read in the code.

A piece looks for its home in a module only for its whole value (`_script.py:83`). Both `_homes_of` (`_script.py:518`) and `_globals.objects_of_modules` search only the modules' own variables, and not their classes.

## Fix

Both searches now go through the attributes of the modules' classes too (`variables_of` in `_globals.py`). In a pool, a module's object inside
a value becomes a piece of its own, which gives way to the worker's object as a whole global does. One that refers back to the value stays a copy.
Under joblib they are all copies, as with loky.

## Tests

`modules_sentinel_is_itself` and `constant_of_a_modules_class` in `test_everyday_scripts.py`.

## Cost

A pool's worker imports the module of such an object. The modules are searched once for each call that sends a new value, and no longer once for each value.

## Review

Tried a module's tables and its classes' attributes inside a global, changed and rebound between the calls of tasks and of an Executor. Nothing was found.
