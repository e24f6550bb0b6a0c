# S6: a task that was stalled on a forgotten driver kept its inputs in memory

## How it showed

Simulator seed 51797, at 0fa1d6a5. A task waited for another driver's task, which needed a value of a third driver that was gone. After its own handle was dropped, it still held its inputs.

## Cause

A stalled task that nothing holds sleeps once the driver that it waits for has had a verdict. But a node forgets a verdict after 10 to 20 minutes, unless it has a loan from that driver,
and this one had none. So the task stayed awake for the rest of the hour for which the other owner waits.

## Fix

It also sleeps if its node does not know that driver (`owner/stalling.rs`). It wakes when the driver is a member again, or is known to be gone for good, which seed 62244 needed. The script also found [S11](S11-slow-look-after-a-return.md).

## Tests

`a_task_that_is_dropped_after_its_lenders_verdict…` in the simulator's `cases/stalls.rs`. The seed passes at 0fa1d6a5 with this change alone. None was replaced.

## Cost

Reasoned: such a task may also sleep on a silent driver that its node has yet to be told of, until a head does tell it.

## Two other seeds

In seeds 57639 and 53049, a child that has inherited a strike is queued on a busy node for 5 s, while its parent's node is idle. The second was traced, and is **open** as
[S13](S13-more-seeds-that-fail.md), with a test. The first no longer fails, so it is not known whether its cause was the same.

## Review

An independent attack dropped a stalled task's handle on real processes, through a third driver's pause of 40 s. The task ran 0.3 s after
the return. A forgotten verdict was not tried.
