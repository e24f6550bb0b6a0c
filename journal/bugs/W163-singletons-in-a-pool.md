# W163: an Executor could not load the script's singleton

## How it showed

A script's class kept its only instance in an attribute, and returned it from `__new__`. Once the script had made that instance, an Executor's calls
that used the class raised `AttributeError`. A `__new__` that takes an argument raised `TypeError`, and one that counts instances counted them again.

## Cause

Loading a global ran its class's `__new__`, which a fork does not.

## Fix

Among a pool's globals, an instance of the script's own class is made with `object.__new__`, unless the class says how to pickle it (`_script.py`). Arguments
are loaded as a process pool loads them.

## Tests

`test_a_pool_has_the_scripts_singleton` in `tests/test_script_classes.py`.

## Cost

None was measured.

## Review

A metaclass's singleton, interned instances and a `__new__` that fills slots were right. Nothing was changed.
