# R120: an owner drops the last copy in reach (open)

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

## Review

Somebody who did not write the fix ran six random programs on five nodes with small stores and disks, under kills, pauses and drains, and 6,500 new seeds with `--doubts`.
No value was wrong, nothing hung, and the stores emptied. One program lost results to a kill on a cluster that plain results kept filling, as
[may happen](../doubted-results.md#what-is-left). The build before lost some in two of the three programs that it ran. The cases below are in `tests/bugs/test_crowded_stores.py`.

| What happened | Cause | Outcome |
|---|---|---|
| A regression: one job's driver stalled for 10 s, and 1,100 small tasks of another job raised `ObjectStoreFullError`. | A small output cannot wait for owners, and its task had tries for 7 s. | Mended: the refusal says that second copies take the room, and the task rests as for a disk at fault. |
| The driver's disk refused reads for 3 s as a runner died, and results were lost. Seed 7323189 showed it. | The adoption checked each copy before it was marked as kept, and two failed checks dropped it. | Mended: it is marked once it is the first. |
| A regression: with no fault, a `put` of 50 MB behind 10 Mbit/s raises, as did one of 60 MB behind 50 Mbit/s. | It waits 15 s, though the copies are on their way. They share the link, so none has left by then. | Open. The store would have to hear of their progress. |

Two failed checks still dropped a second copy that was read before anything was known of its first. That became [R138](R138-read-error-on-a-shared-disk.md).

Of 1,500 more seeds with `--doubts`, three fail both with and without these mends, and have not been traced: 7330503 (`NoNeedlessRebuild`), 7331179 (`NoFalseDeath`)
and 7331492 (`Reclaimed`). Seed 7310034 ends in a `NodeCrashedError`, like [L8](L8-innocent-tasks.md).
