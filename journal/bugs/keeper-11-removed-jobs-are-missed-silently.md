# keeper-11: a bill lacks removed jobs after `--history-days` is raised

## How it showed

A tester of the operator's tools found it. The operator raised the flag, as the error advised, and the same period then gave a low bill with status 0.

## Cause

Only the present flag said how far back the history went.

## Fix

A head writes `removed-before/TIME` before it removes a job, and `tenure usage` reads it. What an earlier release has removed left no such mark.

## Tests

`history_days_was_raised`.

## Cost

One more listing for each page of a bill, and for each job that is removed.
