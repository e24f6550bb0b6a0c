# R172: A script's subclass of `property`, named sentinel or `frompyfunc` fails its calls (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

A call raises if it uses a script's class that has a `classproperty`, that is, an instance of a subclass of `property`. Subclasses of `classmethod` and `cached_property` do the same. It also raises for a global sentinel whose `__reduce__` returns its name, and for a global made by `numpy.frompyfunc`. The standard pool runs all three.

No fault is needed. It breaks C20, D30.

## Cause

Files and lines are those of db4d1e7c, under `python/tenure`. The cause was read in the code.

The table of reducers (`_builtin_values.py:22`) goes by the exact type. A `__reduce__` that returns a string is looked up in the worker's `__main__`, which finds only classes and functions (`_main_module.finder_of`). `_ufuncs.reduce` finds no module for such a ufunc.

## Proposed fix

Reduce subclasses of those descriptors to their functions and attributes. Send a script's named object by value, once for each process. For the ufunc, raise an error that says to use `numpy.vectorize`, unless its function can be had.

## Tests

The cases of R172 in `tests/bugs/open.txt`, from `test_clients_fourth_review.py`. `pytest --runxfail tests/bugs/test_clients_fourth_review.py -k "may_use_what_the_script"` runs those and their controls.
