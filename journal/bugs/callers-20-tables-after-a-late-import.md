# callers-20: a task had a holiday that its driver had removed

## How it showed

A second tester of batches and connectors found it. A module added it as it was imported, in the task's body.

## Cause

QuantLib's tables were compared only once.

## Fix

They are compared after each repeated import, until a task writes to them.

## Tests

`a_removed_holiday_stays_removed`.

## Cost

None was measured, and none is expected.
