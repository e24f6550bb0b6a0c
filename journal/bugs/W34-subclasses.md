# W34: `__subclasses__` found none in a task (open)

## How it showed

A task that priced every subclass of `Product` priced nothing.

## Cause

Nothing in the function's pickle referred to them.

## Fix

If the code that a caller has sent mentions `__subclasses__`, its functions bring along the subclasses of the user's classes that
it can reach. The function is pickled again when there is one that it did not bring along.

## Tests

"a script's classes and wrappers are whole" in `tests/test_one_process.py`, and `subclass_that_was_defined_after` in
`tests/test_remainders.py`.

## Cost

By reasoning: such a job's functions are larger, and fail if a subclass cannot be pickled. Each of its calls goes
through those classes.

## Review

It held against new programs in an independent review.

## Still open

A function that asks for subclasses cannot be sent if one of them cannot be pickled. No fix has been tried.
`subclass_that_cannot` in `tests/bugs/test_leftover_cases.py` is expected to fail.
