# W162: a script's registry had each class twice

## How it showed

`Product.__init_subclass__` appended each subclass to a global list, and a task added up their values. It got 210 where one process gets 105, with no error.
A dict by `cls.kind` gained an entry under the base's kind. A metaclass did the same. A hook that needs a keyword, or checks an attribute, raised.

## Cause

A worker makes a script's class empty, and then fills it. Making it ran the base's hook or the metaclass, on a copy of the registry that was to get the class anyway.

## Fix

While a load makes a class, the hooks of the classes that loads have made are taken away (`_make_copy` in `_classes.py`). A hook whose globals are all
code of libraries still runs, since it may register the class with one. So does a module's hook, and so do all for a class that the task defines.

## Tests

`test_a_class_is_not_registered_again` in `tests/test_script_classes.py`.

## Cost

By reasoning: a hook that uses the script's variables no longer has its effect on a library in a task's worker, unless it is recognised as below. Another thread that
defines a subclass in that instant misses the hook. A hook that runs again still appends twice, whether to a global or to an attribute of `cls`.

## Review

Tasks that had been right silently lost a hook's `numbers.Number.register`, `yaml.add_representer` or `register` with a module's abstract class, if it also used a helper
or a variable of the script. A hook now runs again if it, or a helper, calls a library or such a class by a name that has `register` in it or starts with `add_`, or uses `copyreg`.
That is a guess by name. An Executor's workers lack these registrations, as they did before.

A result could not be loaded if its metaclass added `__slots__`. The copy now gets them. Both cases are in `test_a_class_is_not_registered_again`.
Classes of pydantic and marshmallow, and generic abstract classes, were right. A script's models of SQLAlchemy and msgspec fail with or without this fix ([W215](W215-models-of-libraries.md)).

A second review found that a registration in a class method was lost. Those are followed now ("a class method makes"). Other forms, the race with a thread and the second append were mended later: see [W176](W176-hooks-that-are-missed.md).
