# S31: outputs that were given up eight times wait for a dead node's verdict (fixed)

Closed by [leases](../leases.md): no result waits for another attempt any more.

No value was wrong.

## How it showed

Simulator seed 36339 broke `NoStarvation`. A task had returned, and its result was still not ready 160 s later, beside an idle node.

## Cause

Outputs are given up if another attempt is on a silent node, which may have died with the task's file open ([W9](W9-repeat-cut-short.md)). That happens at most eight times.
This task's nodes had kept pausing, and had used those up. One then died while the head gave no verdicts. The outputs wait for that verdict, or for 10 s plus three times the function's longest run.

## What was tried

The limit was removed for a node that has been silent for 4 s. The case then passed. But a task that itself stalls its node for 5 s, and then returns, had not finished after 10 minutes
in 13 of 16 scripts. With the limit, all 16 finish within 2 minutes. So that was undone. Accepting the outputs instead could leave a short file with no error.

A longer silence, such as 30 s, could be allowed without limit. That would shorten the wait and not remove it, and was not built.

## Tests

`a_task_that_was_doubted_eight_times_does_not_wait_for_a_dead_node_with_no_verdict`, in the simulator's `cases`, is expected to panic. It first passes with two fewer pauses.
