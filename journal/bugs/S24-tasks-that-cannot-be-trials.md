# S24: a task that cannot be a trial waits beside a node that has recovered (open)

## How it showed

A job has excluded a node, which then recovers, and every other node is busy. A task with `max_retries=0` waits beside the idle node. That breaks D4.

## Cause

Only a task can show that the node has recovered, and one for which a failure there could be final is [no trial](S20-excluded-node-that-had-recovered.md#what-is-left).
Most such tasks wait until the exclusion ends, for up to 60 s. One with no retries also waits through the probation, for up to 20 minutes, unless another task succeeds there.

## Fix

None was tried. Sending the task would turn a wait into an error whenever the node is still sick.

## Tests

`a_task_with_no_retries_soon_runs_on_an_excluded_node_that_has_recovered`, in the simulator's `cases`, is expected to panic. Its task is still waiting after 50 s.
