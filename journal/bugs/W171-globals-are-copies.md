# W171: a copy of a script's global is not always like the original (open)

## How it showed

Each of these gave another answer than one process, with no error:

- A global is a dict of the script's own class, whose `__setitem__` divides by 100. In a task or an Executor's call that has happened twice. In a task, a `__new__` that counts instances counts them again.
- A task writes to a global array, and does not see that in a global slice of it.
- A global dict has keys that equal only themselves, and a task looks one up that it got as an argument. The same goes for a sentinel that is passed or returned. The standard pools differ from one process here too.

## Cause

A task's globals and its arguments are two ordinary pickles.

## Fix

None has been tried. Convert values before storing them, make the slice in the task, and use keys that compare by value, such as frozen dataclasses.

## Tests

The three `W171` cases in `tests/test_one_process.py` are expected to fail.

## Cost

None.
