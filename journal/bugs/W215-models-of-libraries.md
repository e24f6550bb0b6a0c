# W215: a script's models of SQLAlchemy, msgspec and ctypes fail in a task (open)

## How it showed

A task used the script's `msgspec.Struct`, and raised `TypeError` as it made an instance. With a model of SQLAlchemy or a `ctypes.Structure`, the call raised `TypeError` in the driver.
It was found in the review of [W162](W162-classes-registered-twice.md), and is older than that fix.

## Cause

A script's class is made empty in the worker, and then gets its attributes. These libraries read the body of the class once, as it is made, and keep what they learn in native objects or weak references.

## Fix

None has been built. The body is gone by the time that the class is sent, so each library would need code of its own to work it out again. Define such a class in a module, which the worker imports.

## Tests

`the_scripts_model_of` in `tests/test_script_pickles.py` is expected to fail. The cases of msgspec and SQLAlchemy are skipped unless those are installed.

## Cost

None.
