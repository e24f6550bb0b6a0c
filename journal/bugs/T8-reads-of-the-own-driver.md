# T8: a task's read of its dead driver's handle was never answered

## How it showed

A driver's machine lost power while a task was reading one of its handles. The read did not fail, and the worker was killed after 19 s.

## Cause

A job's own workers never gave up on their driver during its grace period, so that a stall would cost no work.

## Fix

That of [T1](T1-provisional-errors.md#fix). The read fails after 8 s with the provisional `OwnerLostError`. The attempt is void, and uses no retry.

A task that polls with timeouts under 8 s only ever times out, since no one read has waited so long. The simulator's
`a_task_that_polls_its_dead_drivers_handle_is_told_in_time` shows that, and is expected to panic. No fix has been tried.

## Tests

`its_dead_drivers_handle` in `tests/bugs/test_deadlines.py`. T1's file lists [the tests that were replaced](T1-provisional-errors.md#tests), and has the review.

## Cost

An attempt that is blocked on a stalled driver for 8 s runs again, on a new worker. Measured: 10 runs of 6 such tasks, through two stalls of 15 s.
