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

## Outcome

Tried, for the second, and undone. The owner's second copies were given [the mirrors' share](K40-put-on-a-damaged-disk.md#the-share-of-a-disk) of its disk, and other nodes were asked for the rest.
That mended `spare_copies_leave_room_for_the_programs_own_files`. But a driver with 60 MB of disk and one node held 40 doubted results of 1 MB that could not be rebuilt, and 25 were lost when the node was killed.
Without the limit none is. A lost result is worse than an error.

It did not mend the third, which has had no attempt of its own. The second needs the copies moved, and never freed, when room is low, and the third that the owner hands its copies on when its disk refuses.

## Tests

The cases of R105 in `tests/bugs/open.txt`, from `tests/bugs/test_second_copies.py`. Those of the first are `dropped_matrices_leave_the_driver_room`, in the same file, and pass.

## known-56

It was still listed, from reading, that values which are dropped after their readers have finished have no bound. That did not reproduce. A driver with 60 MB of disk dropped 120 MB of inputs, and could still `put` and write its own files.
`tests/store/test_dropped_values_on_small_disks.py` keeps that program, for kept results and for `put` values.
