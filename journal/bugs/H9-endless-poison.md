# H9: a slow poison task, or a poison child, killed nodes for ever on a small cluster (open)

## How it showed

A task that killed the only node after 8 s did so over 16 times, and one that took 90 s never failed. A child that killed its node cost four nodes
34 deaths in 8 minutes, if they took 30 s to restart.

## Cause

A task failed only when its strikes were unlikely beside the time that nodes had run without it. A slow task on few nodes leaves too little of
that. The child kept off its parent's node for only 10 s. It then took that node too, and its count with it, and the deaths that it had caused excused the parent.

## Fix

Twelve confirmed strikes are enough if no other node that fits the task has failed meanwhile. From the tenth on it is isolated, so that its neighbours are
not failed with it. A child that is to be isolated keeps off its ancestors' nodes for up to 5 minutes, while any other node is live or expected back.

Slow poison tasks among real churn can still be retried for ever, since they show nothing that an innocent one does not.
The simulator's `a_slow_poison_task_fails_though_other_nodes_are_failing_as_often` shows that, and is expected to panic.

## A further attempt, which was undone

A poison task tends to kill its node at the same age each time. So a rule was built that failed a task, whatever other nodes did, once eight of its strikes were within a tenth of the longest.
The open case then passed. But a sound task of 30 s, on three nodes that were all killed every 7, 9, 11 or 13 s, failed with `NodeCrashedError` in each of the four runs.
Without the rule it finishes once the kills stop. An error for a sound task is worse than retries of one that the user can cancel, so the rule was undone.

No limit on strikes avoids that. Whatever record of deaths a poison task leaves, faults at those same moments leave it under a sound one, and an owner must treat both alike.

## Tests

`keeps_killing_the_only_node` in `tests/bugs/test_deadlines.py`, and `child_kills_its_node` in `tests/bugs/test_core.py`. In the simulator's
`cases/poison.rs`, `a_slow_one_fails_on_one_node_or_two` and `…though_the_nodes_are_slow_to_restart`. None was replaced. The oracle's
`NodeRunsAncestor`, which excuses only a wait, lasts those 5 minutes for a task with two strikes.

## Cost

An innocent task fails if twelve outages in a row hit it and no other. An innocent child under suspicion can wait 5 minutes beside its parent's idle node. Both are reasoned.

## Independent review

The diff was read, and 12,000 seeds were run. Nothing was found.
