# W19: a class has the attributes of an earlier moment (open)

## How it showed

The driver changed `Model.rate` between two calls of one remote function that mentions `Model`. The second task fetched
a new instance with `get`, and saw the first rate. Before the fix of [W6](W6-class-attributes.md) it saw the second.
Likewise, a class that arrives only in an old `put` has the attributes that it had then.

## Cause

A function is pickled at its first call, and reading changes no class that a task has.

## Fix

None, and none was built. Letting a newer pickle win after the task has started would undo W6, since a base run that
read a stressed value would take its rate. Left to try: send a class's current attributes with each call. Until then,
keep what changes in instances, or pass the instance or its handle as an argument of its own.

## Tests

`test_a_task_that_fetches_a_newer_instance_sees_its_class_attributes`, which is expected to fail.

## Cost

None.
