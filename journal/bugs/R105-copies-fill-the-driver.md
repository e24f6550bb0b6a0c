# R105: second copies fill a driver's small disk (open)

Found by the reviewer of [the rule that keeps doubted results](../doubted-results.md#review). It is a regression of that rule, which is kept because a lost result is worse than an error.

## How it showed

A driver had 20 MB of memory and 40 to 60 MB of disk, and its tasks returned sparse matrices.

1. With no fault, a job made plain results of those and dropped them. The driver's `get` and `put` then raised `ObjectStoreFullError`.
2. With no fault, the program's own write to its temporary folder got `ENOSPC`.
3. After a node was killed, the driver's `put` raised.

## Cause

1. Dropped values that a plain recipe needs, and the summaries that are kept in their place, were never evicted and had no bound.
2. Spare copies take the disk's last block, and give way only to the store's own writes.
3. When a runner dies, the owner's copies become the lasting ones, and no other node is asked for a second.

## Fix

The first is mended for that pattern. A result is now doubted in place of its inputs if it is much smaller, or if the dropped values exceed their budget (`replaces_inputs` in `owner/doubted.rs`).
So it has a spare copy, and they are freed. Nobody else has attacked that. [Dropped values can still have no bound](../doubted-results.md#what-is-left) if their readers were ready before the drop.

For the others none has been tried yet. The core now [knows how much of the disk is free](K40-put-on-a-damaged-disk.md#the-share-of-a-disk), but only mirrors are limited by that.
The same limit on second copies would leave a result with one copy whenever no other node took it. The second needs them moved, and never freed, when room is low, and the third that the owner hands its copies on when its disk refuses.

## Tests

The cases of R105 in `tests/bugs/open.txt`, from `tests/bugs/test_second_copies.py`. Those of the first are `dropped_matrices_leave_the_driver_room`, in the same file, and pass.
