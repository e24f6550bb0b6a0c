# R25: a lost node uses up the retries of a task with a time limit (open)

Found by a tester, in the review of e9aff426.

## How it showed

A lost node uses up the retries of a task with `timeout=`.

## Cause

Files and lines are those of e9aff426.

- [attempts 7](../finds/attempts.md#7-a-killed-node-uses-up-the-retries-of-a-task-with-timeout): runner/time_limits.rs:36 stops the clock only for leases. K43 was the like for disks.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The case of R25 in `tests/bugs/open.txt`, from `test_attempts.py`. `pytest --runxfail tests/bugs -k "use_up_the_retries"` runs those and their controls.
