# R162: with no head, a drain waits for a job that has ended

Found by a tester, in the review of 2abdb65e.

## How it showed

The head was down, and a job ended well. SIGTERM to its idle node then took the whole `--drain-timeout`, and the node warned that it had not drained.
In such a drain, the workers of plain tasks are never told to finish ([R59](R59-drain-and-a-pools-threads.md#review)).

It breaks D8, D5.

## Cause

Files and lines are those of 2abdb65e.

The node waits for `Farewell` from every submitter (crates/core/src/runner/mod.rs:277), and only a verdict lets one off. A driver that leaves tells the head, and not the nodes that it has used
(crates/core/src/node/mod.rs:244).

## Fix

A member that leaves says `Farewell` to every node that it has sent tasks to, and those no longer wait for it. A driver that is killed while there is no head still holds a drain up, as in [K21](K21-driver-that-dies-with-no-head.md).

The cost: one message to each such node as a job ends.

## Tests

In `tests/bugs/test_moves_and_departures.py`:

- `test_an_idle_node_drains_after_its_last_job_has_ended_well`

## Review

Nodes drained at once after a job had ended or been killed while its tasks printed, and after a worker had printed as it ended. See also [R161](R161-output-of-a-drained-child.md#review).
