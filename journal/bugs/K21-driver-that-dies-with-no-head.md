# K21: a driver that is killed while the head is cut off keeps its workers until long after the cut (fixed)

Closed by [leases](../leases.md): its tasks end within 25 s, with or without a head.

**Open.** It costs CPUs and memory for a while.

## How it showed

`check.py --theme everything --seed 27031` broke C7. A driver was killed 9 s before a cut of the head healed, and one of its workers outlived it by 34 s.
No node that was still running had a fault that explains it. Cut down, the worker ends 25 s after the cut has healed. With no cut it ends 0.1 s after the driver.

It also shows if the driver loses power, or the head is paused. With `check.py --seed 27301`, a driver in `everything` lost power, and the head was muted and then paused.
The verdict came 17 s after the head woke, and two workers outlived the driver by 70 s. The tests below have only the kill and the cut.

## Cause

Only a head's verdict ends a driver's workers, and three waits add up:

- The head is cut off, so it does not see the driver's kernel close its connection. A refused port alone may be a firewall's (`may_be_firewalled` in `cluster/head.rs`).
  So the driver counts as silent, and not as plainly gone.
- The head takes its own return for an overload, for 6 s. The fix for [K11](K11-partition-taken-for-overload.md#fix) keeps that for verdicts.
- While a head withholds its verdicts it restarts every member's clock (`cluster/attendance.rs`). So the driver's 19 s begin only then.

Those 19 s also follow [K12](K12-workers-of-a-driver-that-died-with-most.md): with the same seed, a worker in `majority` ended 19 s after most members were back.

## An attempt that was undone

Nodes with no head pinged the drivers of their running tasks, and told the head for how long each had been silent. The verdict was due once the head and a node had both missed
the driver for 19 s, and its port refused a call. That ended running tasks in time, though idle workers still lasted 25 s.

## Review

Somebody who did not write the attempt found a false verdict, and undid it. A node that is cut off itself misses the driver too. So the head and one node were cut off, and as they came back
a live driver was cut off and then behind a firewall, for 15 s in all. It was declared dead, which breaks D1 and D3 and loses its workers' handles. That takes several faults, but this bug only costs time.

Counting only from when the driver's port refused the node would narrow that. It needs a new message, and a firewall on the node would still mislead it. It was not tried.

## A second attempt that was undone

It gave no verdict. A node killed the job's idle workers, and those that ran the driver's own tasks, once its connection to the driver had been broken for 25 s and a head that had been back for 6 s
did not vouch for the driver. Their tables were inherited, so no handle could be lost. Both of this bug's cases passed, though the children of the driver's tasks would still have run on.

But 4 of the simulator's first 4,000 seeds failed. In the three that were replayed (78, 553 and 984), a firewall refused calls, and a worker was killed with no cause (`NoFalseDeath`).
That costs a live job its running work, which is worse than a dead job's keeping its CPUs for a while.

## What a user sees, and how to avoid it

The dead job's tasks run on until the head has been back for up to 25 s. Restarting the nodes that run them ends them.

## Tests

`killed_while_the_head` in `tests/bugs/test_checked.py`, which is expected to fail, as is `killed_while_the_head_was_cut_off` in the simulator's `cases/verdicts.rs`.
The two `a_live_driver_keeps_its_grace_period…` beside it guard any later attempt. The second failed with this one.
