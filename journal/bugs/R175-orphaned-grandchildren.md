# R175: The grandchildren of a lost attempt run on, and leave finished files short (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

A root task waits for a child, which waits for 40 leaves that each write a file. The root's node, or only its worker, is killed once. The child is interrupted, but its leaves stay queued on
their sound node. The second try's leaves go first, since a task waits for them. So `get` returns while the old leaves are emptying finished files. `shutdown` does not wait for them, and
two files stayed short for good, with no error. In another run all 40 leaves ran twice. With two levels the leaf is stopped, and the file is whole.

`cancel` of the root misses those leaves too, even if only a worker has crashed. [R26](R26-descendants-and-retried-classes.md) notes that for a dead node.

It breaks F2, G8 and C14.

## Cause

Files and lines are those of db4d1e7c.

`Halt::OwnerGone` and `Halt::SubmitterGone` (`runner/halting.rs:102`) interrupt an attempt, and tell its children nothing. Their owner lives on, or its table is inherited.
The branches to them end with the dead owner (`node/descendants.rs:76`), so they neither count as repeats nor make the job's end wait.

## Outcome

Tried, and narrowed: the files now end whole, and `cancel` reaches the leaves after a worker's crash. While the job runs, an old leaf still empties a finished file for as long as it takes to write it.

- An orphan's descendants count as repeats (`node/descendants.rs`). So the end of the job waits for those that have begun, and the others do not begin then.
- That does not wait for a verdict, since the job may end first. A node asks for a lease twice a second while another worker's task has children there. No answer in half a second is enough.
- A crashed worker's children stay in its attempt's branch for as long as their attempts are out, so orders pass through them.

Stopping the descendants was built and run too. Each was cancelled once nothing held its results, unless it had begun to write. That stopped every level below a crashed task, and passed this page's first cases.
But it broke promise 5, that a submitted task runs even if its handle is dropped, in 9 of the simulator's 4,000 seeds (1394 is one). An orphan's node cannot know that anything will submit those tasks again,
since the orphan's parent may have finished. So it was undone.

`cancel` still does not pass through a node that has died, as [R26](R26-descendants-and-retried-classes.md) says.

## Tests

`roots_node_was_killed` and `grandchild_of_an_earlier_try` in `tests/bugs/test_core_fourth_review.py`. `grandchild_of_a_crashed_task` and `task_on_a_silent_node` in `tests/bugs/test_orphans.py`.
The last one's `within_the_job` shows what is left, and is expected to fail.

## Cost

`shutdown` may wait for such descendants as for any repeat, even after a pause of only a second. A job with three levels of tasks costs two small round trips a second between each pair of nodes that have a parent and its child.

## Review

Three levels of tasks ran for 150 s under 49 kills of nodes and workers and pauses of up to 6 s. No value was wrong, no job hung, and every file ended whole.

The cost was measured. After a pause of 1.2 s that restarts nothing, `shutdown` waits 10 s for a grandchild that is still running, where it did not wait before. The mark of a repeat is never taken back. That was left.
