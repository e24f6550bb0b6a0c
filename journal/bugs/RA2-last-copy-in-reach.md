# RA2: an owner drops the last copy in reach

A loss. Found by a tester, in the review of fb957a63.

## How it showed

A driver with a small disk held 20 doubted results. Their node was paused until its verdict, or was killed while there was no head. Meanwhile the driver made
some `put`s, which filled its disk. The results then raised `NondeterministicTaskError`: all 20, or 19. The same `put`s after the verdict lose nothing.
With no head the window has no end: it was the same 10 s after the kill.

## Cause

The owner's copy is a spare until the verdict, since only `on_node_lost` promotes it (`owner/copies.rs:152`). A full disk drops spares (`store/shelf.rs:263`, `store/room.rs:211`)
without asking whether another copy can be reached. The owner then looks for a new second copy, and has no source.

## Fix

No store drops a second copy. Its owner gives it up only once another node has taken one, or, if none will, once the first copy's node has said that it still has it.
See [the second copy](../doubted-results.md#the-second-copy). A `put` on a full disk now waits for that, for up to 15 s, and raises if the copies cannot go.

## Tests

`test_an_owner_keeps_the_last_copy_in_reach_when_its_disk_fills`, in `tests/bugs/test_core_under_faults.py`. In the simulator, `doubted::a_full_disk_does_not_drop_the_last_copy_in_reach`.
