# clients-6: a function that was an item of a batch lost its globals

## How it showed

A tester of batches and connectors found it. It raised `NameError`, or called the built-in `pow` in place of `math.pow`.

## Cause

A finalizer deleted a global once the loaded function was freed, though its copies still used it.

## Fix

Such globals are dropped only when no task is running.

## Tests

`a_function_that_is_an_item_keeps`.

## Cost

None was measured, and none is expected.
