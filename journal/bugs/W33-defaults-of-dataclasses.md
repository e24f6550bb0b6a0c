# W33: a script's dataclass got defaults that it did not have

## How it showed

In a task `field.default is MISSING` was false for every field, and a subclass that the task made got a copy of `MISSING` as a
field's value.

## Cause

That sentinel was pickled by value.

## Fix

It is pickled by name. Tasks also take the script's `lru_cache`, `singledispatch` and `cached_property`, as pools do
([W55](W55-decorators-of-functools.md)). Those used to raise.

## Tests

"a script's classes and wrappers are whole" in `tests/test_one_process.py`.

## Cost

None.

## Review

It held against new programs in an independent review.
