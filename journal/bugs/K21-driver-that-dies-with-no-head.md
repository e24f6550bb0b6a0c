# K21: a driver that is killed while the head is cut off keeps its workers until long after the cut (open)

**Open.** It costs CPUs and memory for a while.

## How it showed

`check.py --theme everything --seed 27031` broke C7. A driver was killed 9 s before a cut of the head healed, and one of its workers outlived it by 34 s.
No node that was still running had a fault that explains it. Cut down, the worker ends 25 s after the cut has healed. With no cut it ends 0.1 s after the driver.

## Cause

Only a head's verdict ends a driver's workers, and three waits add up:

- The head is cut off, so it does not see the driver's kernel close its connection. A refused port alone may be a firewall's (`may_be_firewalled` in `cluster/head.rs`).
  So the driver counts as silent, and not as plainly gone.
- The head takes its own return for an overload, for 6 s. The fix for [K11](K11-partition-taken-for-overload.md#fix) keeps that for verdicts.
- While a head withholds its verdicts it restarts every member's clock (`cluster/attendance.rs`). So the driver's 19 s begin only then.

Those 19 s also follow [K12](K12-workers-of-a-driver-that-died-with-most.md): with the same seed, a worker in `majority` ended 19 s after most members were back.

No fix has been tried. The nodes that worked for the driver were not cut off from it, and could tell the head how its connections ended.

## What a user sees, and how to avoid it

The dead job's tasks run on until the head has been back for up to 25 s. Restarting the nodes that run them ends them.

## Tests

`killed_while_the_head` in `tests/bugs/test_checked.py`, which is expected to fail.
