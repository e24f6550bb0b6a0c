# callers-4: the methods in a batch of joblib had its first call's globals

## How it showed

A second tester of batches and connectors found it. The calls shared a large array, and so were pickled apart.

## Cause

A class was filled once for the whole task.

## Fix

Each such call fills its classes again, and enters its own globals.

## Tests

`each_call_in_a_batch_of_joblib`.

## Cost

None was measured, and none is expected.
