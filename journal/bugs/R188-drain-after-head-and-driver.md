# R188: with no head, a node cannot drain once a signal has ended a driver (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

A head, a driver and an idle node got SIGTERM in that order, as when their machine shuts down. The node had nothing to finish or hand over, but waited for all of `--drain-timeout`, and exited with 1. With the head up, or after Ctrl-C to the driver, it exits with 0 at once.

It breaks D8, O3.

## Cause

Files and lines are those of db4d1e7c.

The node waits for a `Farewell` from each submitter (crates/core/src/runner/mod.rs:281). A driver that a signal has ended says none, and only a head's verdict takes its place. [R162](R162-farewell-of-an-ended-job.md) covers only a driver that ends well. Its page mentions this case, but the known issues do not.

## Proposed fix

Stop waiting for a submitter, and for the owner of copies, whose connection its kernel has closed and whose port refuses.

## Tests

In `tests/bugs/test_operations_fourth_review.py`:

- `test_an_idle_node_drains_after_a_shutdown_has_ended_its_jobs_driver`
