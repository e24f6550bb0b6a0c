# R188: with no head, a node cannot drain once a signal has ended a driver (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

A head, a driver and an idle node got SIGTERM in that order, as when their machine shuts down. The node had nothing to finish or hand over, but waited for all of `--drain-timeout`, and exited with 1. With the head up, or after Ctrl-C to the driver, it exits with 0 at once.

It breaks D8, O3.

## Cause

Files and lines are those of db4d1e7c.

The node waits for a `Farewell` from each submitter (crates/core/src/runner/mod.rs:281). A driver that a signal has ended says none, and only a head's verdict takes its place. [R162](R162-farewell-of-an-ended-job.md) covers only a driver that ends well. Its page mentions this case, but the known issues do not.

## Outcome

Fixed in part. A draining node that has had no head for 2 s waits for no `Farewell` from a member on its own machine whose port refuses. A head takes that for certain too.

Nor does it wait for an heir for that member's results (known-49). It does not free them, so nothing is lost if the member is heard again before the node has left.

It still waits if the driver was on another machine, and that has no fix. There a firewall may be what refuses, as in [K21](K21-driver-that-dies-with-no-head.md#review).
The node gets the same packets in both cases, and exiting with 0 would be false in one of them. The drain does end, at its time limit.

## Tests

In `tests/bugs/test_operations_fourth_review.py`:

- `test_an_idle_node_drains_after_a_shutdown_has_ended_its_jobs_driver`

In `tests/bugs/test_folders_and_drains.py`:

- `test_a_node_that_has_a_result_drains_after_a_shutdown_has_ended_its_owner`

## Review

Nothing was found. With no head, a node waited for a driver of its machine that was paused for 12 s, and the task ran once. A connection that is reset counts as a refusal here, which was not tried.
