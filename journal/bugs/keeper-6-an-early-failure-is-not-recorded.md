# keeper-6: an early failure is not recorded

## How it showed

A tester of the operator's tools found it. A submitted script failed in its imports. It was in no history, and no alert fired.

## Cause

Only a driver reported a job to the head.

## Fix

If a submission fails for good, and its last launch never joined or exited with 0, its node passes a report on to the head as a driver would have. A script that fails after a `shutdown()` that went well is still recorded only as that job.

## Tests

`fails_in_its_imports`.

## Cost

None.
