# K1: a task that raises just after its lender's return stalls for 10 s

## How it showed

`check.py --theme stalls --seed 2701`, at 7190dbb2: a task had read a silent driver's handle from inside its arguments, and raised
`OwnerLostError`. Its readers still got that error over 10 s after the driver was back. That breaks C30.

Since a7eef53d such an attempt is void while the driver is in its grace period, and the task runs within 2 s of the return. What is left
needs a silence of over 19 s, and an exception that reaches the task's owner after the driver has rejoined. Measured: 11.3 s.

## Cause

After the verdict the attempt counts, and its exception stalls the task (`owner/stalling.rs`). A driver's return wakes the tasks that are
stalled at that moment. One that stalls later waits out the 10 s that are meant for an exception.

## Fix

A runner remembers which driver an attempt was told had had its verdict. If that driver is back when the attempt ends, the attempt is void, and runs
again at once with no retry used. That also goes for one that caught the error and returned a value, which narrows [L25](L25-fallback-values.md).
An exception that is on its way to the task's owner at the moment of the return can still stall the task for 10 s.

## Tests

Both cases of `raises_after_its_lender_is_back` in `tests/bugs/test_checked.py`.

## Cost

A task that was told of such a loss runs twice if the driver returns before it ends, even if it did not need the value.

## Review

Run with a lender that was paused for over 21 s, and a task that caught the error and returned a fallback after the return. With `get`,
`await`, a thread and a child's top-level argument, it ran again at once and was right. **If a child made the read and raised, its
parent's fallback stood**, though the lender was back before the parent ended. That is [L25](L25-fallback-values.md).
