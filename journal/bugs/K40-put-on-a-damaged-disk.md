# K40: a `put` is lost when its owner's disk is damaged (open)

**Open.** It loses data, with a clear error. No value is wrong. docs/guarantees.md had it as a limit (`OnlyCopyDamaged`), but it breaks B1 and U3 of
[the list of promises](../../check/PROMISES.md), so it is a bug.

## How it showed

`check.py --theme owners_disks` broke B1, B5, U1, U3 and C16 on each of the seeds 27101 to 27104, and C11 on one. A live driver's spill file was truncated, or some
of its bytes were overwritten. Its spilled `put` values then raised `ObjectLostError`, even one of 2 KB, and so did the tasks that needed them. Every such error
on the last three seeds was for a `put` of a damaged driver, or for a task that took one. A disk that was full or read-only for up to 15 s lost nothing, but caused [K41](K41-put-on-a-read-only-disk.md).

## Cause

A value with no recipe has one lasting copy, on its owner's node. Once that is on disk, damage is detected by its checksum, but there is nothing to repair it from unless another node
still has a copy that it once read.

## Why we believe that no fix exists

With one copy and no recipe, the damaged bytes exist nowhere, so nothing can return them. A second copy on another machine would be a new feature, and would only move the limit: it outlasts
one damaged disk, but not two. It would also cost a transfer for each such value. It has not been built.

What can be done is to use any copy that does exist when the damage is found:

| Where the other copy is | What happens |
|---|---|
| In another node's store | The owner fetches it back and keeps it. |
| Restored to the owner's shared memory | It takes the damaged copy's place. That was not so until [K42](K42-restored-bytes-not-used.md). |
| Only in a view that a process still has | The view stays right, but the store does not take bytes back from it. |

Damage is found only by a read of the disk, so another copy may have been evicted by then. And if the owner's node has no room at all for the repair, it is not tried again. Reads then use the other node's copy for as long as that lasts.

## What a user sees, and how to avoid it

`ObjectLostError`, which names the node and says that its only copy is damaged. Keep the data from which the value was made, or load it in a task, whose result can be rebuilt.

## Tests

`outlasts_damage_to_its_owners_disk` in `tests/bugs/test_disks.py`, which is expected to fail. `repaired_from_another_nodes_cached_copy` there shows the repair.
The check's `owners_disks` theme still reports this bug, and its judge does not excuse it.

## Cost

None.
