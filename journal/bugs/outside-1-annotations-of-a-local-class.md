# outside-1: a class in a task lacked the globals of its annotations

## How it showed

A tester of later Pythons found it. On Python 3.14, a dataclass took a `ClassVar` for a field.

## Cause

Annotations now have a function of their own, whose globals cloudpickle does not list.

## Fix

Those are sent, like the globals of the class's body.

## Tests

`a_class_in_a_task`.

## Cost

None was measured, and none is expected.
