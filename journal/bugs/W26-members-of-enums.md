# W26: an enum's members lost their attributes (open)

## How it showed

A script's enum set `self.months` in `__init__`. In a task that raised `AttributeError`, or gave the default of a
`getattr`.

## Cause

Cloudpickle sends only the name and value of each member.

## Fix

Their attributes travel with those of the class (`_classes.py`).

## Tests

"an enum's members keep their attributes" in `tests/test_one_process.py`.

## Cost

By reasoning: an enum whose members have an unpicklable attribute can no longer be sent.

## Review

An independent review tried `__new__`, members that refer to each other, aliases and flags, and found [W32](W32-aliases-of-enums.md).

## Still open

An enum whose members have an attribute that cannot be pickled cannot be sent. No fix has been tried.
`member_has_a_lock` in `tests/bugs/test_leftover_cases.py` is expected to fail.
