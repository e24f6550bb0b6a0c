# R172: A script's subclass of `property`, named sentinel or `frompyfunc` fails its calls

Found by a tester, in the review of db4d1e7c.

## How it showed

A call raises if it uses a script's class that has a `classproperty`, that is, an instance of a subclass of `property`. Subclasses of `classmethod` and `cached_property` do the same. It also raises for a global sentinel whose `__reduce__` returns its name, and for a global made by `numpy.frompyfunc`. The standard pool runs all three.

No fault is needed. It breaks C20, D30.

## Cause

Files and lines are those of db4d1e7c, under `python/tenure`. The cause was read in the code.

The table of reducers (`_builtin_values.py:22`) goes by the exact type. A `__reduce__` that returns a string is looked up in the worker's `__main__`, which finds only classes and functions (`_main_module.finder_of`). `_ufuncs.reduce` finds no module for such a ufunc.

## Outcome

Fixed. A subclass of a descriptor goes as its functions and attributes, and a ufunc of `frompyfunc` as its function. Each process has one copy of a script's sentinel. One that has attributes, or a base class, still raises.

## Tests

`-k "may_use_what_the_script"` in `test_clients_fourth_review.py`, and `descriptors`, `sentinel` and `ufunc` in `test_values_of_the_script.py`.

## Cost

Two more checks for each object that is pickled through Python code.

## Review

Tried: abstract and class properties, a derived `cached_property`, a `numpy.vectorize` that has been called, singletons and proxies. The cases are in `test_review_of_values.py`.

Mended, a regression: the slots of any script's object with a `__reduce__` were read, so a proxy with an unset slot raised from its `__getattr__`. They are now read only if it goes by a name.

Mended, a regression on Python 3.13: a derived `cached_property` that keeps its function under another name raised. From 3.12 such a class is left to `pickle` again.
