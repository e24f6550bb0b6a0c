# R100: a caught error keeps results (open)

Found by a tester of the clients, at e9aff426.

## How it showed

A caught error of `tenure.dask.get` or `await handle` keeps results in an idle program.

## Cause

Files and lines are those of e9aff426.

- [calls 9](../finds/calls.md#9-leak-a-caught-error-of-tenuredaskget-or-await-handle-keeps-results): cycles through the traceback: dask.py:69 `failure`, _futures.py:168 `value`. Fix: `del` them in a `finally`. Test: `freed_after_an_error`.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 2 cases of R100 in `tests/bugs/open.txt`, from `test_calls_and_pools.py`. `pytest --runxfail tests/bugs -k "freed_after_an_error"` runs those and their controls.
