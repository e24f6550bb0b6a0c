# K12: a driver that dies together with most members leaves its workers running (open)

**Open.** It costs CPUs and memory for a while.

## How it showed

`check.py --theme majority` broke C7 with the seeds 27014 and 27021. A driver and four of six nodes lost power. Its workers on the other nodes outlived it by 54 and 57 s, until the nodes were back.

## Cause

A head that hears fewer than half its members cannot tell their deaths from its own cut, and gives no verdict for 5 minutes. Only a verdict ends a silent driver's workers, since ending
them sooner would cost a live driver its job (C30, D1). The simulator excuses that as `JobAwaitsQuorum`.

## Why it cannot be fixed

Take two histories. In one, the driver and most nodes lose power. In the other they are only cut off from the head and the remaining nodes, for up to 5 minutes. The head and those nodes
see exactly the same in both, so they must do the same. C7 wants the workers ended in the first. C30 says that no worker is killed until a head has decided, and a head that decided in
the second would take a live job's workers, and the majority's.

A lease that runs out on each node is the same choice, made by the node. It would keep finished results, since the node inherits a stopped worker's table. But it would
end every running task of a live job on the far side of a cut that outlasts the lease, which C30 forbids. So it was not built. A task that is about to empty a file is already
ended after 25 s (`runner/lease_waits.rs`), because it waits and holds its CPU anyway.

## What a user sees, and how to avoid it

The dead job's tasks run on until most members are back, or for over 5 minutes. Restarting the nodes that still run them ends them.

## Tests

`leaves_no_worker` in `tests/bugs/test_checked.py`, which is expected to fail.
