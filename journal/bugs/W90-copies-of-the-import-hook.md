# W90: the import hook ran the user's code, crashed, or took minutes

## How it showed

In programs that only import tenure:
- A singleton in a module lost its identity with the script's alias, so later assignments went nowhere.
- A module's scratch folder was removed by the `__del__` of a copy, also in a pool's worker.
- A chain of 200,000 tuples, under a high recursion limit, crashed the import.
- 200 globals that lead to one large table took 17 s to import. A masked array was copied whole.

## Cause

W50's hook made deep copies of the user's objects, pickled as deep as the program allowed, and had a budget for each value but none for a module.

## Fix

An object whose class has its own `__new__`, `__del__` or way of pickling is not copied, and a worker keeps its copy alive. The recursion limit is lowered while
a program with one thread is summarized. Once 384 MiB of a module have been read, only the first MiB of each further value was compared. [R40](R40-a-modules-large-book.md) has replaced that rule.

## Tests

`no_copy_overwrites`, `a_deep_value` and `a_table_that_many_globals` in `tests/test_changed_modules.py`.

## Cost

That module imports in about 2 s on a loaded machine. If such an object is changed
both before and after an import, a worker's import sees its last state. With several threads, Python 3.11 can still crash on the chain.

## Review

An independent attack imported modules with iterators, mocks, readers of pandas and lazy objects. None was advanced. Copying a changed value
ran its class's own `__hash__`, `append` or `__setitem__`, or a named tuple's `__new__`. That is [W110](W110-methods-run-by-a-copy.md).
