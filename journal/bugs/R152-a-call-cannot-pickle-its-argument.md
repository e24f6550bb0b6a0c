# R152: An Executor's call cannot pickle an argument of the script's class

Found by a tester, in the review of 2abdb65e.

## How it showed

A call does `pickle.dumps(trade)`, and raises `PicklingError: attribute lookup Trade on __main__ failed`, unless its code also names `Trade`. So does a `multiprocessing.Pool` in a call that is given the script's function as an argument, under joblib too. The standard pool and tasks are right, and W172 says that an Executor's calls can.

No fault is needed. It breaks D30.

## Cause

Files and lines are those of 2abdb65e. The cause was read in the code.

A pool's `__main__` (`_script_copy.py:456`) has only the variables that code mentions. It replaces the module of `_main_module.py`, which looks definitions up by name.

## Fix

A pool's `__main__` looks a missing name up among the functions and classes that the worker has, as a task's does.

## Tests

They are in `test_everyday_scripts.py`. `pytest tests/bugs -k "pickle_its_argument"` runs those and their controls.

## Review

The look-up was a `__getattr__` among the script's globals, so a call that went through `globals()` found a function too many. It is now a method of the module's class (`globals_have_no_function`).
