# K35: a task that had just been handed back counted as starved

No value was wrong. The fault was the oracle's, and the core did not change.

## How it showed

Simulator seed 7924 broke `NoStarvation`: a task had been ready for 30 s while a node had room. The seed passed on two branches before they were merged.

## Cause

The task's node was cut off from the owner of a handle for 40 s, and kept the void attempt for that long. `TaskAwaitsNode` allows that, until 5 s after the cut. When the owner answered, the node handed the attempt back.
The submitter sent the task to another node within 4 ms, and the check came 2 ms later. It asked only whether that new node had been cut off, though the task had waited on the old one.

No change to the core avoids that. An attempt is void only after its read has waited 8 s, and a check can fall between any hand-back and the next start.

## Fix

If the task has been sent on since the last audit, the oracle also looks at the node that it was on at that audit. That lasts for one audit, as it does for `TaskAwaitsCalm`.
[The audit](../audit.md#the-scheduler-and-its-oracle) has the change, for a second reader.

## Tests

`a_task_that_is_handed_back_as_a_cut_heals_has_not_starved`, in the simulator's `cases`, ran the seed. It now scripts the same cut with 25 lengths, and fails with the old oracle.

## Cost

None.
