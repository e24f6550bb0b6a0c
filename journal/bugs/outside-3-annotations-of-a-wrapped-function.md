# outside-3: a function that a task wrapped had no annotations

## How it showed

A tester of later Pythons found it. On Python 3.14, a row was not converted.

## Cause

`functools` now copies `__annotate__`, which a function's copy lacked.

## Fix

A copy is given one that returns its annotations.

## Tests

`on_3_14_a_function` and `on_3_14_a_task_can_register`.

## Cost

None was measured, and none is expected.
