# keeper-6: an early failure is not recorded

## How it showed

A tester of the operator's tools found it. A submitted script fails before it has joined. It is in no history, and no alert fires.

## Cause

Only a driver reports a job to the head, and the launch tells it nothing.

## Fix

None has been built yet.

## Tests

`in_its_imports_is_recorded_and_paged`.
