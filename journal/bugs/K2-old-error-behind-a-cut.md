# K2: a driver that is cut off keeps showing its task's old provisional error

## How it showed

`check.py --theme stalls --seed 27012`. A task gave up on another job's silent driver, and its own driver was then deafened for 14 s. The lender
returned meanwhile. The driver's own handle raised `OwnerLostError` for 13 s more. A driver that hears no node must get no such error (C5, C30).

## Cause

`stalling::on_shelved` shows the error when a runner shelves the attempt. Only the attempt's return withdraws it, and that cannot cross the cut.

## Fix

With [K3](K3-old-verdicts.md). A driver's read puts off a provisional loss of one of its own tasks while nobody has answered the driver for 2.5 s, and for 3 s after
answers have begun again. It then asks afresh.

## Tests

`hears_nobody_is_not_shown` in `tests/bugs/test_checked.py`.

## Cost

If the lender is still silent, the error comes up to 3 s after the cut has healed.

## Review

See the review of [K3](K3-old-verdicts.md).
