# K91: with no head, tasks wait for over 5 s beside an idle node (open)

No value was wrong.

## How it showed

`check.py --theme sick --seed 27301` broke D4 60 times. The head was cut off for 30 s. Meanwhile one node was sick, and the other five were paused for 9 s.
The two cases that were printed waited 5.9 and 7.0 s while a healthy node was idle. Their job ran nearly everything on one node, and spread when the head was back.

## Cause

With no head a job tries other nodes by itself (`policy/headless.rs`). Each time that it fails to keep one, it doubles its pause, up to 16 s, and tries only one more. A node that becomes idle tells nobody.
The guarantees list that as `NodeNotAllocated`, but D4 as the check words it has no such exception.

The simulator shows this with six nodes that another job fills for 10 s. A task then waits 9.8 s after they are all free, and under 5 s with a head.
That the check's run had the same cause is inferred from its record, which does not have the job's allocation. Pausing up to five of six nodes did not show it in the simulator.

## What was tried

Nothing was built. A fix is left to try: shorter pauses, and more nodes in each try. It would have to be measured in a full fleet with no head, where every job tries at once. The pauses are there for that.

## Tests

`a_job_with_no_head_finds_every_idle_node_within_five_seconds`, in the simulator's `cases`, is expected to panic. It asserts the 5 s itself, and first passes with a head.
