# T13: another job is not told that a worker's task needs its dead driver's value (open)

**Open.**

## How it showed

A worker submitted a task that needed its own driver's value, and gave the task's handle to another job. The driver's machine had lost power. The other
job's read waited for the driver's verdict, which takes 19 s, and with no head it waited until there was one. By the rule of [T1](T1-provisional-errors.md) it should fail after 8 s.

## Cause

A worker's task does not stall while its own driver is silent (`node/presumption.rs`, `runner/doubts.rs`).

## What was tried

Two fixes were worked out, and neither was built.

- Stall such a task. Its parent would be shown the error, and be void, and so would every ancestor. A driver that stalled for 9 s would then lose all the finished
  children of a nested job, which is worse and far more common.
- Answer other jobs with `Suspended`, as after the verdict. The owner does not know which of its tasks wait for the driver, since one may be blocked on another node.
  It would have to fail the reads of all that are pending, including those about to finish.

## What a user sees, and how to avoid it

`get` of a pending handle that another job's *worker* owns waits for up to 19 s after that job's driver has died, or for as long as there is no head. It then raises
`OwnerLostError`. Share only handles that a driver owns, or give the `get` a timeout.

## Tests

`another_job_is_told_in_time` in `tests/bugs/test_deadlines.py`, which is expected to fail.
