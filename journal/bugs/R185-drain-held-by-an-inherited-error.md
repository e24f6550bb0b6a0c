# R185: an error that has passed down to the driver's task holds a drain up for good

Found by a tester, in the review of db4d1e7c.

## How it showed

A task returned its child's handle, and the driver passed that to a task of its own and dropped it. The child raised an exception of over 8 KiB. `tenure drain` then waited for "results that its workers own, which must be dropped: 1", though no handle of a worker's was left. After SIGTERM the node ran out of time and exited with 1, and the driver's `get` raised the exception without its arguments.

It breaks D8, C16.

## Cause

Files and lines are those of db4d1e7c.

The exception is a result of the worker's. The driver's failed result only contains it (`attach`, crates/core/src/owner/exceptions.rs:65), so the node's owners are never empty (crates/core/src/node/mod.rs:466).

## Fix

A borrowed input's failure reaches a task only once that task's owner has its own copy of the exception (`owner/results/inherited.rs`). So the failure is never passed on under the old name. All that owner's tasks share one copy.

An exception with handles inside is not copied, and holds its node like any value with handles that a worker owns. If the copy cannot be fetched, the task fails with the original, as before.

## Cost

Such a task fails a round trip and up to two ticks later.

## Test

`test_a_node_drains_though_the_error_of_its_workers_task_has_passed_down_to_the_drivers` was expected to fail, and passes. The simulator's oracle now takes such a copy for the exception that it stands for.
