# W156: a finished task with `backup=False` runs again when its grandparent is stopped

## How it showed

With no fault, a task waited for its child, and then slept. It was taken to hang and started again, so the child's own child ran twice,
although it had `backup=False`.

Side effects may repeat, by promise 5. But [W1](W1-racing-backups.md) counted a second run of such a task with no fault as a bug, and mended
it only for a parent.

## Cause

A node spares an attempt that has itself submitted such a task (`has_child_to_run_once` in `runner/slot.rs`). It does not know what
that attempt's children have submitted.

## Fix

None has been tried. A child's outcome would have to carry the mark to its submitter, which changes the protocol.

## Tests

`grandchild_that_refuses_backups` in `tests/bugs/test_lost_work.py` is expected to fail.
