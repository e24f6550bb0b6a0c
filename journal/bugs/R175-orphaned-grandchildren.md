# R175: The grandchildren of a lost attempt run on, and leave finished files short (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

A root task waits for a child, which waits for 40 leaves that each write a file. The root's node, or only its worker, is killed once. The child is interrupted, but its leaves stay queued on
their sound node. The second try's leaves go first, since a task waits for them. So `get` returns while the old leaves are emptying finished files. `shutdown` does not wait for them, and
two files stayed short for good, with no error. In another run all 40 leaves ran twice. With two levels the leaf is stopped, and the file is whole.

`cancel` of the root misses those leaves too, even if only a worker has crashed. [R26](R26-descendants-and-retried-classes.md) notes that for a dead node.

It breaks F2, G8 and C14.

## Cause

Files and lines are those of db4d1e7c. The cause was read in the code, and not confirmed by a patch.

`Halt::OwnerGone` and `Halt::SubmitterGone` (`runner/halting.rs:102`) interrupt an attempt, and tell its children nothing. Their owner lives on, or its table is inherited.
The branches to them end with the dead owner (`node/descendants.rs:76`), so they neither count as repeats nor make the job's end wait.

## Proposed fix

Cancel the descendants of an orphaned attempt, apart from those whose results another process holds, and count the rest as repeats. Those that have begun need [R176](R176-cleanup-of-an-orphan.md)'s fix.

## Tests

The cases of R175 in `tests/bugs/open.txt`, from `test_core_fourth_review.py`. `pytest --runxfail tests/bugs -k "roots_node_was_killed or grandchild_of_an_earlier_try"` runs those and their controls.
