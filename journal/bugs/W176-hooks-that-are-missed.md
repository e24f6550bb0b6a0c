# W176: a worker misses what a script's class hook does to a library (partly open)

## How it showed

An `__init_subclass__` ran `for kind in KINDS: kind.register(cls)`. In a task, `isinstance` was false for those kinds, with no error. A hook that called `cls.dumper.add_representer`,
or wrote to PyYAML's table itself, made `safe_dump` raise. And a task's thread that defined subclasses while another thread loaded some now and then missed the hook.
All were right before [W162](W162-classes-registered-twice.md) was fixed.

## Cause

The hook is taken away while a worker makes its copy of a class, unless its code plainly names the library that it registers with.

## Fix

All of it is in `_hooks.py`.

- The hook is no longer taken away. A stand-in skips it for the loading thread alone.
- A registration is also found through a list or a dict of a library's classes, a local variable, an attribute of the class, and a write such as `library.TABLE[cls] = ...`.
- What a hook that runs again does to the script's globals, and to the lists, dicts, sets and counts of its own class, is undone.
- A class that was made before its base had the hook gets it once the base is whole.

Registrations with abstract classes also travel since [W170](W170-caches-and-registered-classes.md).

## Still open

A hook that registers through a variable, or that comes late, is skipped if it uses state that cannot be restored, such as a counter or a dict of lists. So is a metaclass's `__new__`.
If such a hook raises on the empty class, the load goes on without the registration. A hook that names the library raises, as before.

It is still a guess from the hook's code. Like code at the top of the script, a hook that changes a library in another way does so only in the driver ([W169](W169-surroundings-of-the-driver.md)).

## Tests

`a_hook_registers_a_class` in `tests/test_script_pickles.py`. In `tests/test_one_process.py`, "a hook registers a class through a variable" and "a thread has the hook". The `W176` cases are expected to fail.

## Cost

By reasoning: more hooks run again, so what they print is printed again.

## Review

Hooks that ran late filled a dict of lists twice and advanced a counter, even if they only called `inspect` or `logging`. Those programs had been right. Such hooks are skipped again.
A hook that raised before `numbers.Number.register(cls)` had failed the task, and now gave a wrong `isinstance` with no error. It raises again.
The tests are "dict of lists" and `hook_fails_before`. Generic abstract classes with a metaclass, attrs and pydantic were right.

## Outcome

Tried, in two ways. Every `__init_subclass__` ran again on the worker's copy, with its variables restored where possible. That mended `W176-counter` and `W176-table`, and broke three programs that are right today,
such as "a hook that fills a dict of lists" in `tests/test_script_pickles.py`. Sending a class's reducer with it mended all three cases, and [made another program wrong](R191-copyreg.md#outcome). Neither was kept.
