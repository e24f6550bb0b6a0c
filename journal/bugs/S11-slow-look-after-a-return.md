# S11: a task went on showing a driver's loss for up to 10 s after that was back

## How it showed

The script for [S6](S6-seeds-that-still-fail.md), in 3 timings of 12. A task waited for another driver's task, which waited for a third driver's value. When the third came back
from a long pause, the first task stayed stalled for 6 s beside idle nodes.

## Cause

It looked at its input at once, but that input's owner had yet to withdraw the error. Its next pause was a share of the whole stall.

## Fix

The pause is one second if the node that the error names is a member that is not silent (`owner/stalling.rs`).

## Tests

`a_task_that_is_dropped_after_its_lenders_verdict…` in the simulator's `cases/stalls.rs`. None was replaced.

## Cost

Reasoned: while a driver is silent with no verdict, a task that knows so only from another owner asks that one every second.

## Review

An independent attack paused the third driver for 10 and 40 s, on real processes. The task ran within 1 s of its return.
