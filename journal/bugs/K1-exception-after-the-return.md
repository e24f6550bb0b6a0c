# K1: a task that raises just after its lender's return stalls for 10 s

**Open.**

## How it showed

`check.py --theme stalls --seed 2701`, at 7190dbb2: a task had read a silent driver's handle from inside its arguments, and raised
`OwnerLostError`. Its readers still got that error over 10 s after the driver was back. That breaks C30.

Since a7eef53d such an attempt is void while the driver is in its grace period, and the task runs within 2 s of the return. What is left
needs a silence of over 19 s, and an exception that reaches the task's owner after the driver has rejoined. Measured: 11.3 s.

## Cause

After the verdict the attempt counts, and its exception stalls the task (`owner/stalling.rs`). A driver's return wakes the tasks that are
stalled at that moment. One that stalls later waits out the 10 s that are meant for an exception.

## What a user sees, and how to avoid it

`get` raises `OwnerLostError` for up to 10 s after the lender is back, and is then right. Read again, or pass the handle as a top-level argument.

## Tests

`raises_after_its_lender_is_back` in `tests/bugs/test_checked.py`. Its case of 7 s passes, and its case of 22 s is expected to fail.
