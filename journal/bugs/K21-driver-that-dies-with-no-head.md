# K21: a driver that was killed while the head was cut off kept its workers until long after the cut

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

## Fix

A node with no head pings the drivers of its running tasks, and its next `Hello` says for how long each has been silent. The head dials such a driver. The verdict is due once both the head
and the nodes have missed it for 19 s, and its port has refused a call 2 s or more after the clocks were last restarted (`has_used_its_grace_period` in `cluster/attendance.rs`).
Any sign of life undoes that. So a live driver behind a firewall still has 19 s from when the nodes lost it.

A driver with no running task may be missed by nobody, so its idle workers can still last 25 s. Pinging for those too was built, and undone: a node's pings stand in for its
answers to the driver, from which `node/parking.rs` counts.

A driver that lost power refuses nothing. It looks like one that is slow to call after the cut, and keeps its full time: see [K12](K12-workers-of-a-driver-that-died-with-most.md).

## Tests

`killed_while_the_head` in `tests/bugs/test_checked.py`, and `killed_while_the_head_was_cut_off` in the simulator's `cases/verdicts.rs`, which fails without the fix.
`keeps_its_grace_period_if_a_firewall_refuses_it` is the live driver.

## Cost

With no head, each node that runs tasks pings their drivers every 2 s. There is no new message.
