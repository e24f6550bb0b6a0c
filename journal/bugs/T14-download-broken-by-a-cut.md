# T14: a download that the driver's own cut broke ran a finished task again

## How it showed

`check.py --theme stalls --seed 27012`, once [P2](P2-muted-drivers.md) was fixed. Two tasks that had returned as their driver was muted for 14 s ran again when it healed.

## Cause

An output that has no recipe is fetched to its owner before anybody sees it. If that download broke, its source was given up, and the task was run again.

## Fix

A download that breaks while the driver takes itself to be cut off keeps its source, and goes on when the driver is back (`store/arrivals.rs`).

A firewall's reset in the first 0.6 s of a cut comes before the driver can know of it, and can still cost such a task a second run.

## Tests

`whose_output_it_must_fetch` in `tests/bugs/test_lost_work.py`.

## Cost

Such a download goes on up to 3 s after the cut has healed.

## Review

Three tasks returned handles as their driver was deafened, muted, unplugged, paused or behind a firewall that resets, for 9 or 14 s.
The outputs had 100 bytes to 100 MiB, with the driver's handles or the task's own inside, and twice the fault began 0.15 s after the
return. In all six runs each task ran once, and was right.
