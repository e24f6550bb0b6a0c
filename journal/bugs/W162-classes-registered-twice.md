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

By reasoning: a hook that both uses the script's variables and registers the class with a library no longer does the latter in a worker. Another thread that
defines a subclass in that instant misses the hook. One that mentions a library, and appends to an attribute of `cls`, still does so twice.
