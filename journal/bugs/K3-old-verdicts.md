# K3: a driver that has been out of touch acts on an old verdict

**Open.**

## How it showed

`check.py --theme absences --seed 27012`, twice. In both, a driver had heard of another driver's verdict, and missed its return.

- It woke from a pause of 25 s, and its first read said that the owner "has died or left". The owner had been back for 22 s.
- It was cut off, and its own new task, which took the other's value, failed provisionally at once. The lender had been back for 24 s.

## Cause

Inferred: a verdict in the driver's roster fails a read at once, however old that roster is. Giving up *without* a verdict asks first whether the
reader is in touch (`node/presumption.rs`).

## What a user sees, and how to avoid it

`OwnerLostError` from a live owner, until the reader has caught up with the head. Nothing is lost, so read again.

## Tests

Both cases of `does_not_act_on_an_old_verdict` in `tests/bugs/test_checked.py`, which are expected to fail.
