# R174: An Executor refuses a positional context, and shows in an exception's attributes (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

`Executor(2, multiprocessing.get_context("fork"))` raises `TypeError: initializer must be a callable`. An exception whose `__reduce__` gives `vars(self)` to its class comes back made from the runtime's `_tenure_report` too, which shows in its message.

No fault is needed. It breaks D30, N6.

## Cause

Files and lines are those of db4d1e7c, under `python/tenure`. The cause was read in the code.

The second parameter of `ProcessPoolExecutor` is `mp_context`, and here it is `initializer` (`_executor.py:71`), as api.md says. `_attach` (`_executor.py:366`) keeps the report among the exception's own attributes.

## Proposed fix

Take the standard order when the second argument is a context or `None` and a callable follows. Send the report beside the exception.

## Tests

The cases of R174 in `tests/bugs/open.txt`, from `test_clients_fourth_review.py`. `pytest --runxfail tests/bugs/test_clients_fourth_review.py -k "second_argument or only_its_own_details"` runs those and their controls.
