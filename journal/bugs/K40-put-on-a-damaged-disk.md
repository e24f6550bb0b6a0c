# K40: a `put` is lost when its owner's disk is damaged (open)

**Open.** It loses data, with a clear error. No value is wrong. docs/guarantees.md had it as a limit (`OnlyCopyDamaged`), but it breaks B1 and U3 of
[the list of promises](../../check/PROMISES.md), so it is a bug.

## How it showed

`check.py --theme owners_disks` broke B1, B5, U1, U3 and C16 on each of the seeds 27101 to 27104, and C11 on one. A live driver's spill file was truncated, or some
of its bytes were overwritten. Its spilled `put` values then raised `ObjectLostError`, even one of 2 KB, and so did the tasks that needed them. Every such error
on the last three seeds was for a `put` of a damaged driver, or for a task that took one. A disk that was full or read-only for up to 15 s lost nothing, but see [K41](K41-put-on-a-read-only-disk.md).

## Cause

A value with no recipe has one lasting copy, on its owner's node. Once that is on disk, damage is detected by its checksum, but there is nothing to repair it from unless another node
still has a copy that it once read.

## Fix

None has been tried. A second copy on another machine would outlast one damaged disk, but not two. It would cost a transfer for each such value that goes to disk.

## What a user sees, and how to avoid it

`ObjectLostError`, which names the node and says that its only copy is damaged. Keep the data from which the value was made, or load it in a task, whose result can be rebuilt.

## Tests

`outlasts_damage_to_its_owners_disk` in `tests/bugs/test_disks.py`, which is expected to fail.

## Cost

None.
