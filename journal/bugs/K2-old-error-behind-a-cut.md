# K2: a driver that is cut off keeps showing its task's old provisional error

**Open.**

## How it showed

`check.py --theme stalls --seed 27012`. A task gave up on another job's silent driver, and its own driver was then deafened for 14 s. The lender
returned meanwhile. The driver's own handle raised `OwnerLostError` for 13 s more. A driver that hears no node must get no such error (C5, C30).

## Cause

`stalling::on_shelved` shows the error when a runner shelves the attempt. Only the attempt's return withdraws it, and that cannot cross the cut.

## What a user sees, and how to avoid it

A provisional `OwnerLostError` lasts until the reader's own cut has healed. Read again. A task that takes the handle as a top-level argument waits instead.

## Tests

`hears_nobody_is_not_shown` in `tests/bugs/test_checked.py`, which is expected to fail.
