# R171: A `TaskError` cannot be copied or made again, and may hide its traceback

Found by a tester, in the review of db4d1e7c.

## How it showed

`copy.copy` and `copy.deepcopy` of any `TaskError` raise `TypeError: _reconstruct() takes from 4 to 7 positional arguments`. So does `dataclasses.asdict` of a record that keeps one.

A parent has `raise type(error)("while pricing") from error` for its child's `ValueError`. Its reader gets a plain `TaskError` with no arguments, which `except ValueError` misses.

If a task raises `SyntaxError`, as `eval` of a bad formula does, the printed error has neither the task nor its traceback.

No fault is needed. It breaks C16.

## Cause

Files and lines are those of db4d1e7c, under `python/tenure`. The cause was read in the code.

`_task_errors.reduce` (`_task_errors.py:129`) returns six items, and `copy` takes no state setter. An instance that the program makes of a class from `_class_for` (`_task_errors.py:317`) has no `cause`, so `pack` (`_task_errors.py:80`) pickles that class, which cannot be loaded. Python prints a `SyntaxError` from its `msg`, and not with `__str__`.

## Fix

A `TaskError` has its own `__setstate__`, so its reducer needs no state setter. A call of the class that joins `TaskError` to the original makes an instance of the original.
A `SyntaxError` has the remote traceback for its cause.

## Tests

They are in `test_clients_fourth_review.py`. `pytest tests/bugs/test_clients_fourth_review.py -k "error_can_be_copied or another_message or says_which_task"` runs those and their controls.

## Review

About 80 exceptions were raised by tasks, pickled again and split: the built-in ones, some of libraries, and classes with their own `__new__` or `derive`. Nothing was found.
