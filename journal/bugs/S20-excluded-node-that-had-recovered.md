# S20: tasks waited beside an excluded node that had recovered

It is fixed, but for the tasks under [What is left](#what-is-left).

## How it showed

`check/check.py --seed 27071` broke D4 63 times in `everything`. Tasks waited about 9 s beside an idle node. It had been sick until 7 s before,
and had run another job's tasks since.

## Cause

A job sent nothing to a node that it had excluded, for 10 to 60 s, so it could not learn that the node had recovered. The documents said so, but D4
has no such exception, and the node was healthy. The judge is right.

## Fix

The exclusion stays, with its back-off. But a task that finds no free CPU elsewhere is sent to the excluded node as a trial, 4 s after the last failure or
trial there (`Trial` in `policy/health.rs`). A task that is queued on a busy node is recalled for that. After a success, the node takes such a task for each
free CPU, until one fails. The same goes for a node on which the job's workers failed to start.

A failed trial is refunded, so none is made unless the job has a sound node that fits the task.

## What is left

A task for which a failure there could be final is no trial, and still waits for another node or for the exclusion to end. That is a task with
`max_retries=0`, a retry, and, if the node was excluded for an exception, a task of another function, which may have no `retry_exceptions`.
Nothing but a task can show that the node has recovered, and a wait is better than an error. That is [S24](S24-tasks-that-cannot-be-trials.md).

A node on which a task has hung still gets nothing for 60 s, since each trial there could lose 20 s.

## Tests

`an_excluded_node_that_has_recovered_soon_takes_the_tasks_that_wait`, in the simulator's `cases`, fails without the fix.
With it, D4 held in one run of the check's `everything` and `sick` on seed 27071. The check had been extended since.

## Cost

While a job has a backlog, a node that stays sick fails one of its tasks every 4 s for each submitter. It used to fail a few each minute. Those tasks run again, with no retry used.
A trial goes outside the job's allocation, so it may take a CPU on a node that other jobs are using.

## Review

A trial could fail a task for good in two ways, which are fixed: [S25](S25-step-after-a-trial.md) and [S26](S26-trial-of-the-same-name.md). No way was found for it to use up a retry.
A node that was excluded for crashes may still raise in a trial that has no `retry_exceptions`, as it may on probation. A trial that fails repeats its side effects, as any retry does.

In the simulator, a second job's 60 tasks on four nodes met the same deadline whether or not the first job was trying one of those. Fair shares were not measured otherwise.
