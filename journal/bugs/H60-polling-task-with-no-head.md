# H60: a task that polled with no head was told of a loss after 14 s

## How it showed

A lender was paused, and the head was cut off. A task that polled with `timeout=0` was told after 14 s, which breaks promise 4.
[T21](T21-polling-missed-the-tick.md) had predicted it.

## Cause

A worker is told only once its job's driver has answered for 6 s. That count began at a tick at which the worker had a read open, and a poll
ends before the next tick.

## Fix

It also begins when a worker opens a read of a silent owner's handle (`node/presumption.rs`).

## Tests

`a_task_that_polls_with_no_head` in `tests/bugs/test_checked.py`.

## Cost

One look-up for each handle in a worker's read.

## Review

An independent attack polled with `get(timeout=0)`, and only every 2 s. The task was told within 10 s in both.
