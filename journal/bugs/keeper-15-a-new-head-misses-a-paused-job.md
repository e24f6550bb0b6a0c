# keeper-15: a new head does not know whose a paused driver's job is

## How it showed

A tester of the operator's tools found it. After a restart of the head, a revocation did not kill the job, and its own user's `tenure kill` was refused.

## Cause

The head knew only the drivers that had called it.

## Fix

The head takes a job's user and account from the nodes that run it, until the driver calls. `tenure kill` waits up to 5 s for a new head to hear them. Nodes do not know the serial number, so such a job still ends only by its silence if just that is revoked.

## Tests

`paused_before_the_head_restarted`.

## Cost

None.
