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

## What was tried

- **A repair that found no room was given up.** It now goes on until there is room (`owner/table.rs`). Meanwhile the other node's copy is adopted, so that it is not evicted (`owner/copies.rs`).
- **A write that the device failed was not noticed**, though the bytes were still in memory. That was avoidable, and is fixed: [K60](K60-write-that-the-device-fails.md).
- **Bytes that only a view has.** We made the first read of such a value restore it to shared memory, where the store can use the view's bytes. On real processes, a read after the damage
  then succeeded while the view lived, and failed as before 4 s after it had gone. So it saved no value, and made each such read push others out of memory. It was undone.

Damage is found only by a read of the disk. More reads, on a timer or before each eviction of another copy, would save a value only when some other copy happened to exist at the time. A `put`
that nobody has read has none.

## What the check reports

The theme `owners_disks` truncates one driver's spill file and overwrites parts of another's, after their `put` values have gone there. The contract lets a `put` be refused only when memory and disk
are both full, so those values must leave memory. With one lasting copy, no system can avoid these:

| Promise | The break |
|---|---|
| B1, U1, U3 | A read of such a value raises `ObjectLostError`, if no other node had a copy when the damage came. |
| B5 | A task that takes it never runs. |
| C16, C11 | That task's reader, or the reader of a name, gets that error where the judge expects another answer. |

The nodes' disks are sound in that theme, so a second copy on a node would pass it. Any other break there is not this bug: a wrong value, an error for a value with a recipe, or a loss from a disk
that was only full, read-only or erased.

**This has had a real attempt. No fix is left to try but a second lasting copy**, which is a new feature.

## What a user sees, and how to avoid it

`ObjectLostError`, which names the node and says that its only copy is damaged. Keep the data from which the value was made, or load it in a task, whose result can be rebuilt.

## Tests

`outlasts_damage_to_its_owners_disk` in `tests/bugs/test_disks.py`, which is expected to fail. `repaired_from_another_nodes_cached_copy` there shows the repair.
`found_no_room` and `a_repair_waits_for` in the simulator's `cases/disks.rs` failed before the changes to it.
The check's `owners_disks` theme still reports this bug, and its judge does not excuse it.

## Cost

While a repair waits for room, others that need room on that node may wait 3 s behind it.

## Review

Somebody who did not write the change to repairs ran it in the simulator, with a disk that stayed full of other files, and with one that failed for 200 s. Small tasks and reads went on meanwhile.
The repair did not spin, and the program got the same values and errors as before. By reading: if the store's own values fill the disk, each new try makes the line wait again, for as long as that lasts.
