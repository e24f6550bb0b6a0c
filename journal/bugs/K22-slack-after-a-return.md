# K22: what a driver had lent stayed in memory for a whole slack after its return

## How it showed

`check.py --theme absences --seed 27051` broke C28. A driver came back from its verdict, and its borrower dropped a value of 24 MiB. Six seconds
later the driver was paused for 25 s. The value left memory 35 s after its last handle, where B3 allows 30. Cut down, it takes 32 s.

## Cause

A driver that rejoins strikes all its borrowers, and holds their loans for the slack, until they are listed again. That slack was spent in memory.
The second pause came before its end, and the value then waited 3 s more to move to disk.

## Fix

As after any late verdict, the slack is spent on disk. A node sweeps at once when it rejoins, and when it wakes from a pause of 3 s or more
(`on_own_absence` in `node/parking.rs`).

A paused process still frees nothing. A value whose last handle goes during its owner's pause leaves only after it (`ReclaimAwaitsNode`).

## Tests

`owner_is_paused_again` in `tests/bugs/test_checked.py`. It failed in three runs of three without the fix. None was replaced.

## Cost

Reasoned, not measured. When a driver comes back from its verdict, what only its borrowers hold is written to disk, and is read from there once.
Any node that has stalled for 3 s makes one sweep. No message changed.

## Review

The first version swept only on rejoining. An independent review found that its test then failed 3 runs of 20, and that it missed a value which was
still held or nested at that moment. The sweep after a pause is the reviewer's. With it the test passed 40 runs of 40 under load, and those neighbours 12 of 12.

On the first version, 550 lent values were read right through three verdicts in a row, with pauses, cuts, views and full disks. The theme that showed the bug broke
nothing on its seed, but did not exercise C28.
