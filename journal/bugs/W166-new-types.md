# W166: a script's `typing.NewType` could not be sent

## How it showed

After `Price = NewType("Price", float)`, every function or dataclass with that annotation failed to load in a worker, with `AttributeError`.

## Cause

It is pickled by its name in the script, which a worker does not have.

## Fix

The reader makes it again (`_wrappers.py`).

## Tests

`test_a_new_type_of_the_script_can_be_sent` in `tests/test_script_classes.py`.

## Cost

A process takes two of the same name and base type for one.

## Review

Each pickle made its own copy, so `field.type is Price` was false in a task, with no error. A process now has one of each, and the driver gets its own back. The test checks that.

A second review tried a `NewType` of another one, in a task and in a pool, and found no fault.
