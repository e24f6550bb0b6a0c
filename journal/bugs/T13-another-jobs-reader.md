# T13: another job was not told that a worker's task needed its dead driver's value

## How it showed

A worker submitted a task that needed its own driver's value, and gave the task's handle to another job. The driver's machine had lost power. The other
job's read waited for the driver's verdict, which takes 19 s, and with no head it waited until there was one. By the rule of [T1](T1-provisional-errors.md) it should fail after 8 s.

## Cause

A worker's task does not stall while its own driver is silent (`node/presumption.rs`, `runner/doubts.rs`).

## Fix

The task still does not stall. Its parent would be shown the error, and be void, so a driver that stalled for 9 s would lose all the finished children of a nested job.

Instead the owner answers other jobs with `Suspended`, as it does after the verdict, which its own job ignores. It does so only for the tasks that need the driver
(`report_missed` in `owner/suspension.rs`): those that have waited 8 s for one of its values as an input, those whose attempts have given up on it, and those that depend on either.
A runner now reports such an attempt as `Shelved`, unless the driver itself submitted it.

## Tests

`another_job_is_told_in_time`, in `tests/bugs/test_deadlines.py` and in the simulator's `cases/silent_drivers.rs`.

## Cost

Such a read now also fails, provisionally, if the driver has only stalled for over 8 s. Meanwhile the job's own readers of those tasks ask again four times a second. Protocol: `Suspended` names the missing value.

## Review

By somebody who did not write the fix. Another job gave such a handle to a task of its own, while the driver was silent for 9 or 14 s, in each way. That task did not fail,
and no read gave an error afterwards (`another_jobs_task_outlasts_the_silence`).
