# S24: a task that cannot be a trial waits beside a node that has recovered (open)

## How it showed

A job has excluded a node, which then recovers, and every other node is busy. A task with `max_retries=0` waits beside the idle node. That breaks D4.

## Cause

Only a task can show that the node has recovered, and one for which a failure there could be final is [no trial](S20-excluded-node-that-had-recovered.md#what-is-left).
Most such tasks wait until the exclusion ends, for up to 60 s. One with no retries also waits through the probation, for up to 20 minutes, unless another task succeeds there.

## Fix

One was built and undone: a task with no retries could be a trial too. The open case then passed. But the same script with the node still sick gave `WorkerCrashedError`,
where it now gives the value, and `a_task_with_no_retries_does_not_follow_a_trial` failed.

No fix is possible for such a task. Until something runs on the node, the submitter sees the same in both scripts. The waiting task is the only one that it may run there, and
`max_retries=0` forbids a second run after a failure. So it waits in both or risks the error in both, and a wait is the lesser harm. Only the job's own code can show that the node
has recovered, since the cause may be a file or a library that only that code uses.

A retry that has not failed on that node could be a trial, since its failure would be refunded. That was not built.

## Tests

`a_task_with_no_retries_soon_runs_on_an_excluded_node_that_has_recovered`, in the simulator's `cases`, is expected to panic. Its task is still waiting after 50 s.
