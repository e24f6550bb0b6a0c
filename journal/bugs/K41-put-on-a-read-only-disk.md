# K41: a `put` fails as "full" when the disk is read-only for 3 s

## How it showed

`check.py --theme owners_disks --seed 27101` broke U1. A driver's store was full, and its disk was read-only for 4.2 s. After 3.5 s a `put` raised `ObjectStoreFullError`, which said
that the store and the disk were "both full of held results", and advised dropping handles. The disk had 4 GB, and held 160 MB. The contract allows that error only if both really are full (C24).

A `get` failed in the same way. So did a task whose output had no room, for good, once the only node's disk had refused it for 7 to 20 s.

## Cause

The store took every refused write for a disk that was full of held results, whatever the error. An applicant that the disk still refused after 3 s was turned away.

## Fix

The node now says why a write failed. It is `DiskError::Full` only if the disk has no room and the spill file is why (`has_filled_disk` in `crates/store/src/disk.rs`). That is treated as before.
Any other refusal is a fault that may pass:

| Who wants room | What it does |
|---|---|
| A driver's `put`, any read, and an owner that must keep a value | Waits for 5 minutes, as a read of a failing disk does. |
| A worker's `put` or large output | Waits for 30 s, or 3 s if its task has a time limit. The task then moves on, as from a full node. |
| A task's input or small output | Moves on as before. |

A task's refusals by such disks are not counted for 5 minutes from the first. The error that comes in the end blames the disk, and names no holders.

## Tests

- `read_only_for_some_seconds` and `other_files_fill` in `tests/bugs/test_disks.py`. Both fail without the fix.
- Three cases in `crates/sim/tests/cases/disks.rs`: a `put` and an output through 100 s of either fault, and the end of both waits. The oracle now rejects an error that blames a disk too soon.
- `download_to_a_failing_disk` in `tests/bugs/test_full_stores.py` required the false error. It now requires the `get` to time out, and a later one to outlast the fault.
- `a_full_store_uses_up_no_retries` required a repeat after a fault of 5 s, which the worker now waits out. It requires that repeat after one of 40 s, and no error after either.

## Cost

- If the disk stays at fault, the error takes 5 minutes. Meanwhile the driver prints a warning. An output that its owner must keep has four such waits.
- A task loses 30 s on such a node before it moves, where it lost 3 s. A task that catches the error of its own `put` still sees it after those 30 s.
- If no other node fits it, a task with a small output runs again every 4 s while the fault lasts.
- Whose files fill a disk is an estimate. Other files that take under half of it, or under half of the room that it had at first, are not blamed, so the error then comes after 3 s.
  Several stores that fill one disk together may each blame the others, and wait.

## Review

Somebody who did not write it filled small tmpfs and ext4 disks. A store that filled its own disk raised in 3 to 4 s, also if other files had taken up to 62 MiB of 64 before it started.
A folder that could not be made or written was refused by `init`. The fix had caused three new bugs, which are mended:

- [K43](K43-time-limit-spent-on-a-disk.md): the wait used up a task's time limit.
- [K44](K44-silent-wait-for-a-disk.md): the wait was silent, and held up values that fitted.
- [K45](K45-size-limit-taken-for-a-fault.md): a size limit on the spill file was waited for.

Two cases still wait where the error used to come in 3 s, now with a warning. One is a disk with no room at all when the node starts. The other is a store whose disk another store has mostly filled since,
as a driver and a node on one machine may do. Both were watched for 15 s.
On real processes, a `put` and a `get` whose disk stayed at fault raised after 300 to 303 s.
