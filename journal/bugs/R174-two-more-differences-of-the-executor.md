# R174: An Executor refuses a positional context, and shows in an exception's attributes

Found by a tester, in the review of db4d1e7c.

## How it showed

`Executor(2, multiprocessing.get_context("fork"))` raises `TypeError: initializer must be a callable`. An exception whose `__reduce__` gives `vars(self)` to its class comes back made from the runtime's `_tenure_report` too, which shows in its message.

No fault is needed. It breaks D30, N6.

## Cause

Files and lines are those of db4d1e7c, under `python/tenure`. The cause was read in the code.

The second parameter of `ProcessPoolExecutor` is `mp_context`, and here it is `initializer` (`_executor.py:71`), as api.md says. `_attach` (`_executor.py:366`) keeps the report among the exception's own attributes.

## Fix

The standard order is taken if the second argument is a context, or the third is a function, or there is a fourth. `Executor(2, None, begin)` used to ignore its initializer with no error (`test_tasks_that_move.py`).
The report is pickled beside the exception, and is attached once that has been made.

## Tests

They are in `test_clients_fourth_review.py`. `pytest tests/bugs/test_clients_fourth_review.py -k "second_argument or only_its_own_details"` runs those and their controls.

## Review

Six orders of positional arguments were tried, and all worked. `Executor(2, context, initializer=begin)` still raises `TypeError`, as it did before. Give the context as `mp_context`.
