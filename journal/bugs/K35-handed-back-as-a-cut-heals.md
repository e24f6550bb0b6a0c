# K35: a task that had just been handed back counted as starved (open)

No value was wrong.

## How it showed

Simulator seed 7924 broke `NoStarvation`: a task had been ready for 30 s while a node had room. The seed passed on two branches before they were merged.

## Cause

The task's node was cut off from the owner of a handle for 40 s, and kept the attempt for that long. When the owner answered that the handle was lost, the node handed the attempt back.
The submitter sent the task to another node within 4 ms, and the check came a moment later. Probably the oracle's excuse for the wait had ended with the attempt, while its clock ran on.

## What was tried

No fix was tried, and the oracle was not changed.

## Tests

`a_task_that_is_handed_back_as_a_cut_heals_has_not_starved`, in the simulator's `cases`, runs that seed and is expected to panic. It has no scripted case yet.
