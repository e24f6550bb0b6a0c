# R25: a lost node uses up the retries of a task with a time limit (open)

Found by a tester, in the review of e9aff426.

## How it showed

A lost node uses up the retries of a task with `timeout=`.

## Cause

Files and lines are those of e9aff426.

- [attempts 7](../finds/attempts.md#7-a-killed-node-uses-up-the-retries-of-a-task-with-timeout): runner/time_limits.rs:36 stops the clock only for leases. K43 was the like for disks.

## Fix

The clock stops while a task waits only for the runtime (`is_held_up` in `runner/time_limits.rs`): for a lease, to have back what it
has lent, or for the values of results that have finished. To learn the last, a timed task's read also asks each owner whether the result has finished.

## What is left

The clock runs while the task waits for a result that has not finished, even if a lost node is what delays that. Stopping it for every such wait was
weighed, and not built: a limit would then never end a task whose child hangs. Having owners report that a task waits for a rebuild is left to try.

## Tests

`use_up_the_retries` in `tests/bugs/test_attempts.py`. `delays_a_child` in `tests/bugs/test_given_up_attempts.py` shows what is left.

## Cost

A timed task's read that has to wait asks two questions for each result, and not one. A limit no longer ends a task that waits for a rebuild that hangs. Since [R141](R141-time-limit-in-a-loop-of-reads.md), a download counts while it moves.

## Review

A child's write now waits for the driver (W70), and its parent's clock ran meanwhile. So a driver that was paused for 10 s failed a parent with `timeout=8`, which was a regression.
A timed task that read a finished value of that driver failed too, as it had before. A node now keeps a lease from the driver while a timed task is blocked,
and stops the clock while that goes unanswered, for up to 25 s. The test is `use_up_the_time_limit` in `tests/bugs/test_held_up_tasks.py`.

The clock still runs while a finished value's owner is on another node that is silent, since only the owner can say that it has finished. That is reasoned.
