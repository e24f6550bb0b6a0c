# W19: a class has the attributes of an earlier moment

## How it showed

The driver changed `Model.rate` between two calls of one remote function that mentions `Model`. The second task fetched
a new instance with `get`, and saw the first rate. Before the fix of [W6](W6-class-attributes.md) it saw the second.
Likewise, a class that arrives only in an old `put` has the attributes that it had then.

## Cause

A function is pickled at its first call, and reading changes no class that a task has.

## Fix

The caller pickles a function again when it has changed an attribute of one of its classes, as part of
[W30](W30-variables-of-the-first-call.md). Reading still changes no class. A class that arrives only in an old `put` has the
attributes that it had then, as it did at d808c23: that value is as it was sent.

## Tests

`test_a_task_that_fetches_a_newer_instance_sees_its_class_attributes`.

## Cost

That of W30.

## Review

Sixteen changes between calls were compared with one process: to a base, a nested class, a metaclass, a dataclass, a method and a dict,
a deletion, and `1` to `1.0` to `True`. Each was read directly, by a child, from an argument and from a fetched instance. None
differed.
