# W161: an enum's members lost their attributes in an Executor

## How it showed

A script's enum set `self.default_rate` in `__init__`. In an Executor's call that raised `AttributeError`, or gave the default of a `getattr`.
An enum of integers whose `__new__` set another value had the wrong one.

## Cause

[W26](W26-members-of-enums.md) and [W32](W32-aliases-of-enums.md) were fixed where a class is pickled whole. A pool with its own workers sends a class
one attribute at a time, and left the members' out.

## Fix

A member's attributes are variables of the script like any others (`_script.py`).

## Tests

`members_have_their_attributes_in_a_pool` in `tests/test_script_classes.py`.

## Cost

Each call goes through the members of the enums that it can reach. With 250 members of two attributes each, a call took 26 to 29 ms on a busy machine, where it had taken 5 to 9 ms.
An attribute that cannot be pickled is still left out.

## Review

An enum whose members have locks had worked in a pool, and was now refused. Such an attribute is left out again (`members_have_locks`).
Flags, cached properties and an enum's own metaclass were right.

A second review found the same refusal for an attribute that is a function and leads to a lock. That is left out too. An enum of 250 members without attributes took 8.9 ms a call, against 7.9 ms.
