# R185: an error that has passed down to the driver's task holds a drain up for good (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

A task returned its child's handle, and the driver passed that to a task of its own and dropped it. The child raised an exception of over 8 KiB. `tenure drain` then waited for "results that its workers own, which must be dropped: 1", though no handle of a worker's was left. After SIGTERM the node ran out of time and exited with 1, and the driver's `get` raised the exception without its arguments.

It breaks D8, C16.

## Cause

Files and lines are those of db4d1e7c.

The exception is a result of the worker's. The driver's failed result only contains it (`attach`, crates/core/src/owner/exceptions.rs:65), so the node's owners are never empty (crates/core/src/node/mod.rs:466).

## Proposed fix

Have an owner whose task inherits such a failure secure a copy of the exception as its own, and let go of the other.

## Outcome

Untried. The proposed fix has an owner fetch another's result and store it under a new name, in a failure that it may have passed on already. Nothing in the core does that yet, and there was no time to build it soundly.

## Tests

In `tests/bugs/test_operations_fourth_review.py`:

- `test_a_node_drains_though_the_error_of_its_workers_task_has_passed_down_to_the_drivers`
