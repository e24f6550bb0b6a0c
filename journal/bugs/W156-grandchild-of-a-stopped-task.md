# W156: a finished task with `backup=False` runs again when its grandparent is stopped

## How it showed

With no fault, a task waited for its child, and then slept. It was taken to hang and started again, so the child's own child ran twice,
although it had `backup=False`.

Side effects may repeat, by promise 5. But [W1](W1-racing-backups.md) counted a second run of such a task with no fault as a bug, and mended
it only for a parent.

## Cause

A node spared only an attempt that had itself submitted such a task. It did not know what that attempt's children had submitted.

## Fix

Each worker's node remembers which attempt submitted which tasks (`Parents` in `runner/hangs.rs`). When one submits a task with `backup=False`,
the node tells that attempt's owner (`HasDescendantToRunOnce`), which spares the attempt that submitted it, and passes the word on. That also works through
tasks that have returned meanwhile, as long as each is among the last 1,024 of its worker that submitted anything.

## Tests

`grandchild_that_refuses_backups` in `tests/bugs/test_lost_work.py`, which was expected to fail. The simulator's `if_a_task_that_refuses_backups_descends_from_it`
has three tasks in between, and shows that the ancestor is still stopped if no descendant has `backup=False`.

## Cost

The protocol has a new message, which is sent once for each such ancestor that a worker owns. An ancestor that really hangs is now waited for.

## Review

The test fails without the fix. The fix was otherwise only read, and nothing was changed.

A second reviewer put three tasks between the sleeping ancestor and the task with `backup=False`, on real processes. It ran once, also when a thread had submitted it, when those between had returned, and when each held a CPU.
Without `backup=False` the ancestor was still stopped and run again.
