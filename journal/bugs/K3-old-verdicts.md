# K3: a driver that has been out of touch acts on an old verdict

## How it showed

`check.py --theme absences --seed 27012`, twice. In both, a driver had heard of another driver's verdict, and missed its return.

- It woke from a pause of 25 s, and its first read said that the owner "has died or left". The owner had been back for 22 s.
- It was cut off, and its own new task, which took the other's value, failed provisionally at once. The lender had been back for 24 s.

## Cause

A verdict in the driver's roster fails a read at once, however old that roster is. Giving up *without* a verdict asks first whether the
reader is in touch (`node/presumption.rs`).

## Fix

A driver is *up to date* if it has been answered within 2.5 s, and for the last 3 s without such a break (`cluster/isolation.rs`). Until it is, a read puts
off a loss that may have been undone (`reads.rs`), and the driver pings other members. For another driver's handle that lasts at most 8 s, for promise 4.
For its own task it lasts as long as the cut. A dead worker never returns, so its loss is never put off.

The error after a driver's verdict still says that the owner has died or left, since a head has then decided.

## Tests

Both cases of `does_not_act_on_an_old_verdict` in `tests/bugs/test_checked.py`.

## Cost

A driver that has just been paused or cut off, or is idle with no head, takes about 3 s to be told of a loss that it used to be told of at once.

## Review

It caused [T20](T20-polling-never-caught-up.md). Otherwise blocking and polling readers, and readers of dependent tasks, were told within 4 s after a pause, a cut or the loss of the head.
