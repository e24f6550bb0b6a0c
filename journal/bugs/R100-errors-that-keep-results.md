# R100: a caught error keeps results

Found by a tester of the clients, at e9aff426.

## How it showed

A caught error of `tenure.dask.get` or `await handle` keeps results in an idle program.

## Cause

Files and lines are those of e9aff426.

- [calls 9](../finds/calls.md#9-leak-a-caught-error-of-tenuredaskget-or-await-handle-keeps-results): cycles through the traceback: dask.py:69 `failure`, _futures.py:168 `value`. Fix: `del` them in a `finally`. Test: `freed_after_an_error`.

## Fix

Both frames delete the variable that led back to the error.

## Tests

`pytest tests/bugs -k "freed_after_an_error or no_cache_of_the_runtime"`.

## Review

The fix was read, and its rows in `test_letting_go.py` passed in several runs. Nothing was found.
