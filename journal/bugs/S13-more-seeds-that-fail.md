# S13: simulator seeds that failed (open)

## How it showed

Of seeds 4,000 to 64,000, 14 failed. No value is wrong in any. One was mended at once, and 20277 stopped failing after a merge and was not traced.
The rest were traced, and each has a scripted case, since any change to the core may change what a seed does. Eight of the 60,000 are known to fail now: the open ones below.

## Cause

| Seeds | What happened | Cause | Now |
|---|---|---|---|
| 26259, 51663 | A live driver's handle read as `OwnerLostError`. | [S14](S14-freed-name-of-a-driver-that-is-back.md) | Fixed |
| 45671, 47673 | A worker was killed. | [S15](S15-killed-before-its-backup-began.md) | Fixed |
| 56758 | An innocent task got `NodeCrashedError`. | Four of its nodes crashed under it by chance. | Open, as [L8](L8-innocent-tasks.md) |
| 53049 | A ready task waited beside its parent's idle node. | A connection was reset. The parent was sent again at once, with a strike that its owner withdrew a moment later. Its children still inherit that, and keep away from its node for up to 10 s each. | **Open** |
| 42153 | A ready task waited 5 s beside an idle node. | Four nodes lost power at once. The task went from one of them to the next, and suspicion is slower when so many are silent. The verdicts end the wait after 6 s. | **Open** |
| 42370 | A worker was killed. | Its node had been cut off from the head for 35 s. A head with an old folder did not know the node, so its verdict was only in the horizon, which the oracle does not read. | **Open** |
| 4759 | The head withheld verdicts. | Four machines had answered late. The oracle counts three, since the head had forgotten one that had died since. | **Open** |
| 62238 | A task waited beside an idle CPU. | The node was saving up for a larger task, whose submitter had died 40 ms before the check. | **Open** |
| 20849, 57438 | Entries were left at the end. | They were a sleeping task's, and go within an hour. Its input had waited for the dead driver in a read, which `LoansOfSilentDriver` does not cover. | **Open** |

## Fix

No fix was built for the two waits. To pass on a strike only once it is certain, every retry after a real crash would have to wait, or else a task that brings nodes down through its children would go uncounted.
A quicker suspicion of many nodes at once is what makes an overload worse.

For the last four rows, changes to the oracle were built, and were undone in [review](../audit.md#four-changes-that-were-undone), since each accepted too much.
In 42370 and 4759 the system seems to do what is documented, and the oracle lacks a strict way to tell. No fix to the system was built for the other two.

## Tests

All are in the simulator's `cases`. These are expected to fail:

- `children_use_their_parents_node_after_its_submitters_connections_were_only_reset`
- `a_task_soon_reaches_a_live_node_when_most_nodes_lose_power_at_once`
- `a_silent_member_that_a_head_does_not_know_is_declared_dead_by_its_horizon`
- `a_member_that_was_late_and_is_forgotten_still_counts_toward_an_overload`
- `a_node_saves_up_for_a_moment_after_the_large_tasks_driver_has_died`
- `a_task_sleeps_whose_input_waits_for_a_dead_driver_in_a_read`
- `a_task_that_was_doubted_three_times_does_not_wait_for_a_dead_node_with_no_verdict` (seed 5846, under [Review](#review))

## Cost

None.

## Planted bugs

Of the 91 that name a case, 44 were planted again, and 34 were found. Six were run against the wrong tests or gave no result. Four were missed. Each of those now has a further case, which has been seen to find it:

| Planted bug | Why its case missed it |
|---|---|
| A stray thread's call is the child of whatever task its worker has. | Not traced. The new case does not depend on a race. |
| An audit's late denial removes a newer copy. | With no lease, the node did not make the copy again until the cut had healed. |
| Sick nodes: a retry may go back to the node on which it failed. | The only retry was also the last try, which another rule keeps away from that node. |
| Sick nodes: a task with no retry left does not wait for a refund. | Probably the nodes were excluded before any task had used up its retries. |

## Review

Seeds 4,000 to 24,000 were run again at 252ccaf8. 20849 still fails, and 4759 passes, though nothing was done for it. One is new, and **open**:

In 5846 the oracle finds a task ready for 5 s beside a node with room. The task has in fact returned several times, and its outputs are held back while attempts are still out
on nodes that have died and had no verdict. That is [W9](W9-repeat-cut-short.md)'s wait after three doubts. The head hears only a minority, so it gives no verdicts.
No value is wrong, and the seed sends no `Withheld`. No fix was built. `tenure-sim replay 5846` shows it.

In the scripted case, two nodes pause in turn under a task of 10 s, so that its outputs are given up three times. Then the node with the latest attempt loses power, and so does the head.
It failed in each of 40 timings. With one pause fewer, it passed in each.

The wait ends when the node answers or has its verdict, and at the latest 10 s plus three times the function's longest run after the outputs came back: about three hours for a function that has taken one.
Unless the node has answered, the task then runs once more. A further fault during that run can begin another wait.
In the case, with small tasks added so that the oracle lets it go on, the outputs came back at 34 s, the task was sent again at 74 s, and it returned at 84 s.
With the head left up, the verdict ended the wait 5.5 s after the node died. Without the small tasks, the oracle rejects that wait too.
