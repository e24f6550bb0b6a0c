# L26: a task that only carried a stale name failed with `ObjectFreedError`

## How it showed

Simulator seed 44658. A driver loaded the name of a freed result as it was cut off for a minute. Afterwards each task that carried the handle had its worker killed four times, and failed.

## Cause

A node tells the owner that such a handle came from a name ([L6](L6-names-of-silent-owners.md)), until its hold is answered. The answer had been sent before the cut, and came first.
What the node had said meanwhile was dropped with its old incarnation. So the owner never knew, and took each worker's hold for one that had come too late.

## Fix

A hold stays unconfirmed if the owner's refusal shows that it does not know (`borrows/mod.rs`).

## Tests

`a_task_that_carries_a_stale_name…` in the simulator's `cases/found.rs`.

## Cost

One small message for each attempt that carries such a handle.

## Review

Somebody else read the change, and found nothing. No new program was run.
