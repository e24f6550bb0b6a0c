# W176: a worker misses what a script's class hook does to a library (open)

## How it showed

An `__init_subclass__` ran `for kind in KINDS: kind.register(cls)`. In a task, `isinstance` was false for those kinds, with no error. A hook that called `cls.dumper.add_representer`,
or wrote to PyYAML's table itself, made `safe_dump` raise. And a task's thread that defined subclasses while another thread loaded some now and then missed the hook.
All were right before [W162](W162-classes-registered-twice.md) was fixed.

## Cause

The hook is taken away while a worker makes its copy of a class, unless its code plainly names the library that it registers with.

## Fix

Registrations in class methods are now found. Those with abstract classes travel since [W170](W170-caches-and-registered-classes.md). Nothing was tried for the rest. The fix of W162 stays, since without it every list that such a hook fills has each class twice.
Define the classes in a module.

## Tests

The two `W176` cases in `tests/test_one_process.py` are expected to fail.

## Cost

None.
