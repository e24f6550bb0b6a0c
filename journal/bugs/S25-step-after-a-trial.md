# S25: a task with no retries followed a trial onto a sick node

## How it showed

In the simulator, a node that failed only some functions ran a [trial](S20-excluded-node-that-had-recovered.md) well. The next step of that chain had `max_retries=0`, ran there too, and failed for good.
Without trials the same case passed.

## Cause

A step is sent ahead to the node that is making its input, and nothing asked whether the job had excluded that node. The same could happen on probation.

## Fix

No step is sent ahead to a node that the job has excluded or has on probation. It is placed like any other task, once its input is ready.

## Tests

`a_task_with_no_retries_does_not_follow_a_trial`, in the simulator's `cases`, fails without the fix.

## Cost

Each step of a chain on such a node takes a round trip more. That was not measured.

## Review

Only read, and nothing was found.
