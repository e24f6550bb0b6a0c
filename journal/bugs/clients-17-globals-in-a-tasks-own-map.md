# clients-17: the methods in a task's own batch raised `NameError`

## How it showed

A tester of batches and connectors found it. They read a global that the mapped function mentions too.

## Cause

The pickle left out the globals that the function brings, but only the driver's stored values were given those.

## Fix

Whatever is pickled for a call shares that call's globals, whoever made it.

## Tests

`the_methods_in_a_tasks_own_map`.

## Cost

None was measured, and none is expected.
