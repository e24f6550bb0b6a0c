# W165: a task missed a small array's new shape

## How it showed

After `GRID.shape = (3, 2)`, a function that had been called before still summed along the old axes.

## Cause

A small array was compared only by its bytes.

## Fix

Its shape and type are compared too (`_watch.py`).

## Tests

"a small array is given another shape" in `tests/test_one_process.py`.

## Cost

By reasoning: about a microsecond in each call, for each small array among the function's variables.

## Review

The change was read, and no fault was found.
