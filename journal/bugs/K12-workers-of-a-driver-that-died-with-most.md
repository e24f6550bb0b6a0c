# K12: a driver that dies together with most members leaves its workers running (open)

**Open.** It costs CPUs and memory for a while.

## How it showed

`check.py --theme majority` broke C7 with the seeds 27014 and 27021. A driver and four of six nodes lost power. Its workers on the other nodes outlived it by 54 and 57 s, until the nodes were back.

## Cause

A head that hears fewer than half its members cannot tell their deaths from its own cut, and gives no verdict for 5 minutes. Only a verdict ends a silent driver's workers, since ending
them sooner would cost a live driver its job (C30, D1). The simulator excuses that as `JobAwaitsQuorum`.

No fix has been tried: the two cases look the same, and waiting is the choice that loses nothing.

## What a user sees, and how to avoid it

The dead job's tasks run on until most members are back, or for over 5 minutes. Restarting the nodes that still run them ends them.

## Tests

`leaves_no_worker` in `tests/bugs/test_checked.py`, which is expected to fail.
