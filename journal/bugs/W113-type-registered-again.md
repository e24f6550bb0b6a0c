# W113: tasks miss a type that is registered again with `singledispatch` (open)

## How it showed

The driver registered a new function for `int` with a module's `singledispatch` function before each call. Tasks went on using an earlier one, with no error.

## Cause

Not traced. It also happens if the earlier functions are kept alive. Registering a new type works.

## Fix

None has been tried. Pass the function as an argument.

## Tests

`W113` in `tests/test_one_process.py`, which is expected to fail.

## Cost

None.
