# K41: a `put` fails as "full" when the disk is read-only for 3 s (open)

**Open.** It is an error in a sound program. Nothing is lost, and the `put` can be repeated.

## How it showed

`check.py --theme owners_disks --seed 27101` broke U1. A driver's store was full, and its disk was read-only for 4.2 s. After 3.5 s a `put` raised `ObjectStoreFullError`, which said
that the store and the disk were "both full of held results", and advised dropping handles. The disk had 4 GB, and held 160 MB. The contract allows that error only if both really are full (C24).

## Cause

The store takes every refused write for a full disk, whatever the error (`on_disk_full` in `crates/core/src/store/shelf.rs`). An applicant that the disk still refuses after 3 s is turned away
(`PATIENCE` in `room.rs`). A read that meets errors waits for 5 minutes.

## Fix

None has been tried. A write that fails for another reason than lack of room could wait as a read does, and its error could then name the disk's own.

## Tests

`read_only_for_some_seconds` in `tests/bugs/test_disks.py`, which is expected to fail. It passes if the fault lasts 1.5 s.

## Cost

None.
