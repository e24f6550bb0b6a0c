# W32: a script's enum lost its aliases, or its members' numbers (open)

## How it showed

`__members__` lacked aliases and the names of combined flags. A member of a `float` enum whose `__new__` had given it another
`_value_` became that value in arithmetic.

## Cause

Cloudpickle makes the copy from the values of the canonical members.

## Fix

It is made from all names, and from each member's own number or string (`_classes.py`).

## Tests

"a script's classes and wrappers are whole" in `tests/test_one_process.py`.

## Cost

An enum of the script's in which two distinct members are equal numbers or strings is refused with a `TypeError`.

## Review

It held against new programs in an independent review.

## Still open

An enum with equal members is refused. No fix has been tried.
`equal_members` in `tests/bugs/test_leftover_cases.py` is expected to fail.
