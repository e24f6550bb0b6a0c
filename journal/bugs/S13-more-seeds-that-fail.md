# S13: simulator seeds that failed (open)

It is fixed, but for the rows that are marked as open.

## How it showed

Of seeds 4,000 to 64,000, 14 failed, and others did after later changes. No value is wrong in any. One was mended at once, and 20277 stopped failing after a merge and was not traced.
The rest were traced, and have scripted cases, since any change to the core may change what a seed does.

## Cause and fix

| Seeds | What happened | Cause | Fix |
|---|---|---|---|
| 26259, 51663 | A live driver's handle read as `OwnerLostError`. | [S14](S14-freed-name-of-a-driver-that-is-back.md) | See there. |
| 45671, 47673 | A worker was killed. | [S15](S15-killed-before-its-backup-began.md) | See there. |
| 15843, 24767, 27743 | A last try waited for minutes. | [S22](S22-last-try-and-a-restarted-machine.md) | See there. |
| 13681, 16679 | A value was held for over 30 s. | [S23](S23-lost-welcome.md) | See there. |
| 53049 | A ready task waited beside its parent's idle node. | A connection was reset, and the parent was sent again with a strike that was withdrawn a moment later. Its children inherited that, and kept away from its node for 10 s. | A child's owner pings the nodes that it has inherited. If they all answer, the child keeps away for only 4 s. |
| 42153 | A ready task waited 5 s beside an idle node. | Four nodes lost power at once. The task went from one of them to the next, and suspicion is slower when so many are silent. | The roll call is made with a head too, if at least two of the nodes that have attempts are late, and over one in eight. It passes over no node that was last heard before the silence began, and a late node gets no task. Nobody is suspected sooner. |
| 5846 | Outputs were held back beside an idle node. | They had been given up three times ([W9](W9-repeat-cut-short.md)), and then waited for a dead node's verdict, which no head gave. | They are given up five more times for a node that has been silent for 4 s. |
| 20849, 57438 | Entries were left at the end. | A task went to sleep until a dead driver was back, because an attempt of its input showed that driver as lost. That attempt then had its outcome, and nothing woke the task. | Such a failure is marked (`is_shelved`), and no task sleeps on it. |
| 42370 | A worker was killed. | The oracle was wrong. The node's verdict was only in the horizon of a head with an old folder. | The oracle judges that verdict like any other, with the member's own profile. |
| 4759 | The head withheld verdicts. | The oracle was wrong. It missed a late member that had since died and been forgotten. | The oracle counts the members that the head has forgotten too, but each only for lateness while it lived. |
| 62238 | A task waited beside an idle CPU. | The node was saving up for a larger task, whose submitter had died 40 ms before the check. | **Open.** No node can know of a death so soon, and one that never left a CPU idle for 5 s would starve large tasks. A wider exemption was [undone](../audit.md#four-changes-that-were-undone). |
| 56758 | An innocent task got `NodeCrashedError`. | Four of its nodes crashed under it by chance. | **Open**, as [L8](L8-innocent-tasks.md). |
| 29606 | The same. | Other tasks killed the only node twelve times. The task was blocked in a read, so its isolation ended after 10 s, but its owner still counted the next crash as an isolated one. | **Open**, as [L8](L8-innocent-tasks.md). A fix was undone. |
| 16065 | A sound disk was blamed for a full store. | [S30](S30-views-taken-for-a-disk-fault.md) | See there. |

## Seeds 0 to 79,999

These were run later, in parts, while the fixes to K34 and S30 were made, and one to L8 and a change to the oracle for K35, which have both been undone. Each that failed had failed before those fixes too, as far as it was replayed: all but five of S30's were. No value was wrong.

| Seeds | What happened |
|---|---|
| 16065, 26324, 29086, 32750, 33160, 38963 | [S30](S30-views-taken-for-a-disk-fault.md), which is fixed. |
| 71337 | [S33](S33-horizon-before-a-drivers-grace-period.md), which is fixed. |
| 36339, 75002 | **Open**, as [S31](S31-doubted-eight-times.md). |
| 45393, 56599, 62430 | [S32](S32-result-waits-for-an-idle-attempt.md), which is fixed for 62430 and **open** for the others. |
| 43634, 44741, 46136, 64799 | **Open**, as [L8](L8-innocent-tasks.md). In 43634 the last crash took four nodes at once, which one task cannot do. No rule uses that yet. |
| 49150 | Taken for [S31](S31-doubted-eight-times.md), whose row and test stand for it. A rebuild had been sent out 22 times as its nodes paused, and then waited while three of them were dead with no verdict. That is how S31 shows, but the owner's count was not read. It passes now, and also at 908ddf86, which recorded it, so that could not be confirmed. |
| 78267 | **Open**, as [S40](S40-wait-for-a-silent-driver.md). |
| 79711 | [S41](S41-retained-for-an-unknown-owner.md), which is fixed. |
| 70505 | [S42](S42-forgotten-node-that-is-back.md), which is fixed. |
| 42359 | [S43](S43-checked-as-a-head-allocates.md), which is fixed for this seed, and **open** for a busy fleet. |

After the fixes to S32 and S40 to [S45](S45-old-answer-to-a-roll-call.md), seeds 0 to 19,999 all passed. The rest were not run again. The fix to S40 was undone after that.

## Why the core cannot mend 62238

Take two runs that are the same until the large task's driver loses power in one of them, just before a check. The node has heard the same in both, so it does the same in both.
To pass in the one, it must therefore never leave the CPU idle for 5 s in the other either, where the large task still waits.

Now let a node of two CPUs have an endless supply of small tasks, whose lengths it cannot know. If a free CPU is refilled within 5 s, the large task can start only when two of them end within
5 s of each other, and their lengths can always be such that none do. So it would starve, unless the node killed a running task or overcommitted its CPUs. Each of those is worse than this wait,
which ends with the reservation. Only a wider exemption would make the case pass, and that has been refused.

A limit of 4 s on each reservation was built all the same. The small task then did not wait, and the case failed only its check that the node had saved up. The cases in `busy` and `allocation` passed otherwise.
It was undone, since by this argument two streams of 10 s tasks, 5 s apart, would keep a large task from ever starting. That was not run. No fix is left to try.

## Tests

All are in the simulator's `cases`. These were expected to fail, and now pass unchanged:

- `children_use_their_parents_node_after_its_submitters_connections_were_only_reset`
- `a_task_soon_reaches_a_live_node_when_most_nodes_lose_power_at_once`
- `a_task_that_was_doubted_three_times_does_not_wait_for_a_dead_node_with_no_verdict`
- `a_task_sleeps_whose_input_waits_for_a_dead_driver_in_a_read`
- `a_silent_member_that_a_head_does_not_know_is_declared_dead_by_its_horizon`
- `a_member_that_was_late_and_is_forgotten_still_counts_toward_an_overload`

`a_node_saves_up_for_a_moment_after_the_large_tasks_driver_has_died` is still expected to fail.

Of seeds 0 to 29,999, only 29606 failed after these fixes. `a_blocked_task_is_not_blamed_for_crashes_after_its_isolation_has_ended` stands for it, and is expected to panic.

## Cost

These are reasoned, and not measured. A failure has one more field, so the protocol has changed. A task that would have slept keeps its inputs in memory until its input's attempt has an outcome.
When many nodes are late at once, a submitter pings its idle nodes, and sends them nothing until they answer. On nodes that keep falling silent for 4 s or more, a task may run five more times.

## Planted bugs

Of the 91 that name a case, 44 were planted again, and 34 were found. Six were run against the wrong tests or gave no result. Four were missed. Each of those now has a further case, which has been seen to find it:

| Planted bug | Why its case missed it |
|---|---|
| A stray thread's call is the child of whatever task its worker has. | Not traced. The new case does not depend on a race. |
| An audit's late denial removes a newer copy. | With no lease, the node did not make the copy again until the cut had healed. |
| Sick nodes: a retry may go back to the node on which it failed. | The only retry was also the last try, which another rule keeps away from that node. |
| Sick nodes: a task with no retry left does not wait for a refund. | Probably the nodes were excluded before any task had used up its retries. |

## Review

The roll call sent tasks to an excluded node: [S27](S27-late-nodes-and-an-excluded-one.md). Its shorter memory of who was heard only adds pings. The other three fixes to the core were read, and nothing was found.
[The audit](../audit.md#narrowed-since) has the verdicts on the two changes to the oracle.
