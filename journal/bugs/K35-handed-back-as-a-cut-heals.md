# K35: a task that had just been handed back counted as starved (open)

No value was wrong.

## How it showed

Simulator seed 7924 broke `NoStarvation`: a task had been ready for 30 s while a node had room. The seed passed on two branches before they were merged.

## Cause

The task's node was cut off from the owner of a handle for 40 s, and kept the void attempt for that long. `TaskAwaitsNode` allows that, until 5 s after the cut. When the owner answered, the node handed the attempt back.
The submitter sent the task to another node within 4 ms, and the check came 2 ms later. It asked only whether that new node had been cut off, though the task had waited on the old one.

## What was tried

Whoever traced it thinks that the oracle is wrong here. The whole wait was excused while it lasted, and only the few milliseconds on the way to the next node are not. No change to the core would avoid those:
an attempt is void only after its read has waited 8 s, and a check can fall between any hand-back and the next start.

So the oracle was made to look, for one audit, also at the node that a task had just left. The case then passed.

## Tests

`a_task_that_is_handed_back_as_a_cut_heals_has_not_starved`, in the simulator's `cases`, scripts the seed's cut with 25 lengths, and is expected to panic.

## Review

That change was undone. It makes the oracle pass runs that it failed, and a failure is not to be answered with a wider exemption.
