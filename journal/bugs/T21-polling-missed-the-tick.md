# T21: a read with a timeout of 0 was told of a silent owner late, or never

## How it showed

A lender's machine lost power. A blocking `get` of its handle failed after 6 s. A driver that polled with `timeout=0` was told after 19 s, and with no head
not at all. That breaks promise 4. d808c23 did the same.

## Cause

A loss that has no verdict is told at a tick, to the reads that are open then. A poll ends before the next tick.

## Fix

A read of an owner that was given up on at the last tick stays open until the next (`reads.rs`). A polling driver is now told after 6 s, or 8 s with no head.

## Tests

`polls_with_no_head` in `tests/bugs/test_checked.py`, with no verdict.

## Cost

Such a read outlasts its timeout by up to 70 ms.

## Review

An independent attack polled from a driver and from a task, with a head and without. A task with no head was told after 14 s: see
[H60](H60-polling-task-with-no-head.md).
