# K40: a `put` is lost when its owner's disk is damaged

It loses data, with a clear error. No value is wrong. It breaks B1 and U3 of [the list of promises](../../check/PROMISES.md).

## How it showed

`check.py --theme owners_disks` broke B1, B5, U1, U3 and C16 on each of the seeds 27101 to 27104, and C11 on one. A live driver's spill file was truncated, or some
of its bytes were overwritten. Its spilled `put` values then raised `ObjectLostError`, even one of 2 KB, and so did the tasks that needed them. Every such error
on the last three seeds was for a `put` of a damaged driver, or for a task that took one. A disk that was full or read-only for up to 15 s lost nothing, but caused [K41](K41-put-on-a-read-only-disk.md).

## Cause

A value with no recipe had one lasting copy, on its owner's node. Once that was on disk, damage was detected by its checksum, but there was nothing to repair it from unless another node
still had a copy that it once read.

## Fix

When a held value that its owner keeps starts for the disk, another node fetches a *mirror* (`owner/mirrors.rs`). That covers a `put`, a large argument, a result that is kept or cut,
and a doubted result whose only copy is the owner's. It is fetched like [second copies](../doubted-results.md#the-second-copy), and the repair that there was.

- **Nothing waits for it.** Up to a quarter of the store stays in memory until its mirrors have been fetched, for 3 s at most, and other values are spilled instead (`store/lingering.rs`).
- **It gives way.** It is a spare copy, goes to its node's disk, and has only [a share of that](#the-share-of-a-disk). A node on the owner's machine is the last choice, and its mirrors are freed when the owner waits for its disk.
- **It costs no value.** A disk's errors are now waited out for as long as no reader waits, or a mirror's failed download would have started the 5 minutes after which a copy is given up.
- **It is made again** if its node dies, drains or drops it, and is freed with the value's last hold.

### The share of a disk

At first a node declined a mirror only once its disk had refused a write, so mirrors left no room for its tasks' files. The review found that.

The disk's thread now measures the free room four times a second, and tells the core of changes (`DiskMeasured`). Of the room that would be free without them, a node takes mirrors
up to a quarter, and drops them beyond a half (`store/mirrors.rs`). A fixed reserve would be too large for a small disk, or too small for a large one.
Mirrors are asked for with a message of their own, `TakeMirror`, so that no other copy is declined or dropped sooner than it was.

## What is left

- A task that writes over three quarters of the free room faster than mirrors are dropped can still get `ENOSPC`. The share is each node's own, so several nodes on one disk take more together.
- A value that is larger than a quarter of every node's free room has no mirror. Quotas are not measured, and the simulator's disks report no free room.
- Each time that such a value is declined, its owner leaves that node alone for 10 s. So with one node, other values wait up to 10 s for each such value before they get a mirror.
- A value has no mirror while that is on its way, or while no other node has room. Closing that gap would make a `put` wait for the network, or fail.
- A value that nothing holds has none, nor has a pack of recipes. Losing a result by those takes a second fault. A value that is held again after that gets none either.
- `owners_disks` used to lose about 100 reads in a run. Seed 41077 lost one, of a `put` made 8 s before the damage. It was probably the first gap above: see the review. The judge does not excuse it.
- With a driver and a node on one disk of 200 MiB, 55 `put`s of 4 MB fitted in one run and 56 in another. 56 did before. That has not been traced either.
- Damage is found only by a read, so a mirror may be dropped, or be damaged too, while the owner's copy is already bad.

## What was tried before

- **A repair that found no room was given up.** It now goes on until there is room (`owner/table.rs`). Meanwhile the other node's copy is adopted, so that it is not evicted (`owner/copies.rs`).
- **A write that the device failed was not noticed**, though the bytes were still in memory. That was avoidable, and is fixed: [K60](K60-write-that-the-device-fails.md).
- **Bytes that only a view has.** We made the first read of such a value restore it to shared memory, where the store can use the view's bytes. On real processes, a read after the damage
  then succeeded while the view lived, and failed as before 4 s after it had gone. So it saved no value, and made each such read push others out of memory. It was undone.

## Tests

`outlasts_damage_to_its_owners_disk` in `tests/bugs/test_disks.py`, `tests/bugs/test_mirrors.py`, `leave_a_nodes_disk` in `tests/bugs/test_mirrors_and_hangups.py`, `tests/bugs/test_share_of_mirrors.py`, `tests/bugs/test_queue_of_mirrors.py`, and the simulator's `cases/mirrors.rs`.
`repaired_from_another_nodes_cached_copy` shows the repair, as do `found_no_room` and `a_repair_waits_for` in the simulator's `cases/disks.rs`.

Some older tests relied on there being one copy. Their assertions stand, and their setting now takes the mirror away:

| Test | Change |
|---|---|
| Four in the simulator's `cases/disks.rs`, with `with_only_copy_spilled` | The node's disk has damaged the mirrors. |
| `a_task_whose_input_has_rotted_fails` | It waits until the mirror has rotted too. |
| `what_a_dead_driver_borrowed_is_reclaimed_in_time_even_if_the_head_goes` | It counts the mirror's spill as well. |
| Those with `faulty_driver` in `tests/test_disk_faults.py` | There is no node, or one whose disk is too small for a mirror. All 20 values are read instead of one. A lasting fault's 5 s begin when it first strikes, and every fault must have struck. |

## Cost

Each held value that its owner spills crosses the owner's link once, 32 MiB at a time, and takes its size on another node's disk.

On a very busy machine, in one run each, with a store of 64 MB and two nodes on loopback: 100 `put`s of 4 MB took 1.4 s instead of 0.9 s, and 40,000 of 4 kB took 4.0 s instead of 1.7 s.

While a repair waits for room, others that need room on that node may wait 3 s behind it.

## Review

**Found, and [since fixed](#the-share-of-a-disk): mirrors fill a node's disk, and its tasks then cannot write their files.** This is a regression, and needs no fault. After 30 `put`s of 4 MB, a task could not write
100 MB to a disk of 150 MiB (`leave_a_nodes_disk` in `tests/bugs/test_mirrors_and_hangups.py`).

**Seed 41077.** The value was made 8 s before the damage, but it most likely went to disk only as the damage struck. This is inferred from the record, which does not name spills:

- It was the eighth of 20 `put`s of 5 MiB. The store had room for the last 18, and then spilled nothing for 7 s.
- Exactly six values were spilled between two samples, 0.8 s before the damage and 0.9 s after. Oldest first, it was the sixth.
- A quarter of that store is four values, so the fifth and sixth did not linger, and their mirrors had to be read from the disk.

On real processes with those sizes, a node that was paused for 0.7 s around such a burst left the first four values readable after damage, and the rest lost. With no pause none was lost.

Nothing was found when two nodes shared a disk that mirrors had filled and one needed room for results, or in draining a node with the mirrors of 60,000 small `put`s. If their driver is paused, that drain now waits for its verdict: 19 s instead of none.

Behind a link of 20 Mbit/s, calls with an argument of 200 kB took 0.3 to 0.8 s instead of 0.08 s while a mirror of 140 MB was on its way. Once dropped, that value was reclaimed within 14 s.

The changed tests, judged by reading, by somebody who did not change them:

| Test | Verdict |
|---|---|
| The four with `with_only_copy_spilled` | As strict. The first still requires the error, which shows that the shared setting leaves no sound mirror. |
| `a_task_whose_input_has_rotted_fails` | As strict. |
| `what_a_dead_driver_borrowed_is_reclaimed_in_time_even_if_the_head_goes` | As strict about the owner's one spill. It does not pin which of its three timings has a mirror. |
| `faulty_driver`, with `get`, `future` or a `put` | As strict or more. |
| `faulty_driver`, with `task` | Weaker. A mirror's download may use up a `-once` fault, and the 5 s of `read-error` may pass before the node has joined. The task's own download may then meet no fault, and the test would not notice. It has since been tightened: see below. |

### Review of the share

By somebody who did not write it.

**Found and mended: one value that was too large for the share kept all later ones from getting a mirror.** The owner always asked for its oldest value first, and one of 32 MiB or more goes alone. That was declined,
the node rested, and then it was first again. After a `put` of 40 MB, none of 16 of 1 MB had a mirror in 30 s, though 34 MiB were free for them, and damage lost them. At 528503c2 it lost none.
Turns now go on after the value that was last declined (`tests/bugs/test_queue_of_mirrors.py`). The delay that remains is under [What is left](#what-is-left).

No error or wrong value showed when a node's `fstatfs` failed, took 0.5 s each time, or hung once for 25 s. During that hang a task with a small result ran at once, and those whose results needed the disk waited, with a warning.
The measurement shares the disk's thread, so a slow one delays spills: 30 results of 4 MB took 0.9 s instead of 0.35 s. A file system that cannot punch holes was not tried.

**`faulty_driver` is now stricter than it was, with every reader.** With the `task` case's node and no reader, three faults stayed unstruck for 12 s, and the fixture failed each time, as it should. Two remarks:

- The `task` cases mount a disk, but were not marked `privileged`, so they would have failed instead of being skipped where that is not allowed. They are marked now.
- The faults strike any `pread` of the driver. One whose heartbeat is overdue reads `/proc` that way, which could use up a `-once` fault. That was not seen.

## A request to a node that has restarted

Found by a tester, by reading. A request for a mirror was given up only if a tick found its node silent or dead. An owner that heard of the verdict and of the node's return at once waited for ever, and the value had no mirror.
The verdict now ends such requests. The test is the simulator's `a_mirror_is_asked_for_again_if_its_node_has_restarted_before_it_answered`.
