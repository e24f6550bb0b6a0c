# T8: a task's read of its dead driver's handle was never answered

## How it showed

A driver's machine lost power while a task was reading one of its handles. The read did not fail, and the worker was killed after 19 s.

## Cause

A job's own workers never gave up on their driver during its grace period, so that a stall would cost no work.

## Fix

That of [T1](T1-provisional-errors.md#fix). The read fails after 8 s with the provisional `OwnerLostError`. The attempt is void, and uses no retry.

A task that polled with timeouts under 8 s still only timed out, since no one read had waited so long. A worker's polls of its driver now count from the first that timed out,
until the driver answers a ping (`Polls` in `node/presumption.rs`). The simulator's `a_task_that_polls_its_dead_drivers_handle_is_told_in_time` fails without that.
Such a task now runs again after a stall of its driver of 8 s, as one that is blocked does.

## Tests

`its_dead_drivers_handle` in `tests/bugs/test_deadlines.py`. T1's file lists [the tests that were replaced](T1-provisional-errors.md#tests), and has the review.

## Cost

An attempt that is blocked on a stalled driver for 8 s runs again, on a new worker. Measured: 10 runs of 6 such tasks, through two stalls of 15 s.

## Review

Of the polls, by reading and by the simulator's seeds, by somebody who did not write it. Nothing broke. Earlier polls count only while the driver has itself been unproven for 8 s,
so polling a live driver's slow task gives no error. The error is the same provisional one, and the attempt is void.
