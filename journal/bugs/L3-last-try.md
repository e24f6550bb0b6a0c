# L3: a sick node got every try while a healthy one was away, busy or still excluded

## How it showed

A task failed for good with `WorkerCrashedError` or `ObjectStoreFullError`, and had never run on the healthy node. That node was restarting,
paused, cut off, busy, or still excluded after it had recovered. A rebuild spent its nine tries in the same way.

## Cause

Avoiding a node was only a preference, which ranked below an exclusion and below a long silence, and knew nothing of nodes that had left.
The last try kept its preference only if one node had had all the others. A full store was not avoided at all.

## Fix

One rule, in `retries::keep_last_try`: the last try is kept for a node on which the task has not failed. It holds for every kind of
failure that is counted, so also for a rebuild's exceptions, for full stores and for workers that do not start. The owner bars the other nodes,
and looks again twice a second. It waits without limit for a node that answers, and 5 minutes for one that is silent or has left. A node that
has left is not waited for if a later one has its host name and resources, or every restart would delay every bug's error.

A node's first refusal for want of room is not counted, up to 16 nodes, so more full nodes than tries fail no task.

The oracle now refuses an error if all of a task's tries went to one node while another fitted it throughout. `NodeFailedTasks`, which
excuses only a wait, now also covers a node that had no room for the task.

## Tests

`keeps_a_try` in `tests/bugs/test_lost_work.py`, and the last cases of the simulator's `cases/sick.rs`.
`a_bug_that_has_failed_on_two_nodes_does_not_wait_for_the_busy_ones` pinned the bug. Its successor,
`…keeps_only_its_last_try_for_the_busy_ones`, asserts the same number of runs, and bounds the error's time from both sides.

## Cost

A task that fails everywhere reports its error later, if it has failed on every idle node: once a busy node has room, or up to 5 minutes after a node
has left for good (285 s in the simulator). The driver is warned of the latter, by a new message in the protocol. The number of runs is unchanged.

## Independent review

The diff was read, and 12,000 seeds were run. The replaced case was found as strict as before. Nothing else was found.
