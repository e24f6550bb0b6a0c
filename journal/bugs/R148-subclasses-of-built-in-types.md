# R148: A global of a built-in kind is converted twice, or loses its attributes

Found by a tester, in the review of 2abdb65e.

## How it showed

A global `Percent(50)`, whose class derives from `float` and divides by 100, is 0.005 in a task and in an Executor's call. A list or a deque whose `append` converts, and a set, string or tuple whose constructor does, are converted twice too. A subclass of `Decimal`, `date` or `Counter` loses its attributes, so euros become the class's default of dollars. A global `RATES.keys()` no longer follows its dict.

The standard pool is right. W171 mended this for dicts alone.

No fault is needed. It breaks M1, M2, D30.

## Cause

Files and lines are those of 2abdb65e. The cause was read in the code.

These are left to `pickle`, which calls the class and its `append` or `extend` again. `_originals.reduce_without_new`, `_script._is_made_of_its_attributes` (`_script.py:487`) and `_mappings.is_converting` exclude such bases. Cloudpickle's reducers for views (`_builtin_values.py:62`) make a new dict.

## Fix

`_subclasses.py` sends the built-in value and the attributes. The class's constructor still runs, since it may keep one instance of each value.
If it gives another value, or raises, the built-in type's makes the instance. Collections are filled by the built-in type's methods. A class that
says how to pickle it is left alone. A view of a dict in a variable brings its dict, if that can be sent.

## Tests

`built_in_kind` in `test_everyday_scripts.py`, and `like_the_originals` in `test_one_object.py`.

## Cost

Such instances are pickled and loaded by Python code, which is slower. A global `keys()` brings the dict's values too.

## Review

Tried 17 values of subclasses, among them cyclic, interned and counted ones, as globals, arguments and results, and in an Executor. Views of plain, ordered
and derived dicts were tried too. Nothing was found.
