# R189: `tenure logs` drops a running job's lines, and says that none are missing

Found by a tester, in the review of db4d1e7c.

## How it showed

A job printed a line, 16 short jobs then printed on that node, and the job printed again. `tenure logs --job` had only the second line, with `lost_bytes` 0 and `is_partial` false. docs/observing.md says that `logs` tells how much of a job's output has gone.

It breaks O9, O10.

## Cause

Files and lines are those of db4d1e7c.

crates/node/src/logs.rs:120 drops the whole log of the job that has been quiet for longest, with its count of lost bytes, even if that job is running and the others have ended.

## Outcome

Fixed. When a job's log makes way, the node keeps the count of all its bytes, and `tenure logs` reports them as lost. It does so for the last 65,536 such jobs, which takes at most 1 MiB.
Which log makes way is as docs/observing.md says, and has not changed.

## Tests

In `tests/bugs/test_operations_fourth_review.py`:

- `test_logs_has_a_running_jobs_lines_or_says_that_some_are_gone`

## Review

The change was read, and its test was run. Nothing was found.
