# W112: a child misses some of what its parent has changed (open)

## How it showed

An independent review compared nested programs with one process. In each of these the child's answer differed, with no error:

- The parent sets an environment variable, the decimal context or NumPy's print options.
- The parent changes a module that the child names only in a string, as a default argument. That is close to [W101](W101-modules-named-by-chance.md).
- The child sets an attribute of a helper function, and the next parent clears its own copy's attributes. The next child still has it.

## Cause

Not traced.

## Fix

None has been tried. Pass such state as an argument.

## Tests

The two `W112` cases in `tests/test_one_process.py` are expected to fail. They show the variable and the attribute.

## Cost

None.
