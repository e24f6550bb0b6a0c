# Leases: one attempt at a time

[The design](../docs/design/attempts.md#one-attempt-at-a-time) says what was built. This page says why.

## The problem

After a silence of 1.2 s a task ran again while its first attempt might still be running. The runtime then guessed which writes were
safe: it hooked `open`, held results back, and ran tasks a third time. Under random pauses and cuts, 11 of 860 finished files were wrong.
A throwaway trial with leases of 25 s gave 0 of 740, but it left out nesting, and made every task wait.

## The choices

Unless a row has a figure or a seed, its option was rejected by reasoning and was not built.

| Question | Option | Outcome |
|---|---|---|
| How does a child's lease end with its parent's? | A node grants the least that it holds. | Two nodes that run each other's children never get a longer lease, and one job's paused driver ends another job. |
| | A length for each attempt in each answer. | Costs a word for each task twice a second, and each level loses up to 0.5 s, so a deep chain has none left. |
| | **Each level has 1.15 s less, and an answer lists only the children of stale parents.** | Chosen. It lists nothing while all is well. The proof holds for 12 levels. |
| What happens to the children of an attempt that has returned, when its lease ends? | Cancel them. | The value may have been accepted, and a live owner's handle would then read as cancelled. |
| | **Hold them until the submitter says `GiveUp` or grants a lease.** | Chosen. If the submitter is dead or silent, [the driver decides](orphans.md), which mended the three overlaps among the seeds below. |
| When may a killed node's task run again? | At the verdict, as in the trial. | Its child on a paused node runs on. This is now a planted bug. |
| | After the lease. | A kill would cost 25 s and not 0.1 s. |
| | **After a sweep of all nodes, unless the lease said that there were no children.** | Chosen. |
| When does a lease cover children? | From a node's first child. | Built first. A first child could not start while the driver was silent, and two of the simulator's cases failed. |
| | **Until 64 attempts in a row have had none.** | Chosen. Large flat jobs need no sweep. A first child after that still waits for a silent submitter. |
| What if a confined attempt's child must write? | End the parent, and count no confined attempt that leaves children. | Built first. A task that only returned its children's handles waited 25 s. |
| | **The child waits for `EndConfinement`.** | Chosen. The parent's work is kept. |
| What if the confined attempt wins? | Kill the first. | A task that skips a file which is there looks harmless, and the kill would leave that file short for good. |
| | **Let it finish, and have the end of the job wait for it.** | Chosen. |
| Are the children of a try that raised given up? | Yes. | No fault has happened, they must run at least once, and a cancelled child must be able to clean up. They run on, and may overlap the retry's. |

## What failed

- A follower that was about to be handed back was given up at once, which killed healthy workers with no fault (seeds 8, 212 and 351). A void attempt now has 1 s.
- A driver's `GiveUp` was dropped at its own verdict, so old children ran beside the new attempt (632). It is now repeated until it is answered.
- Asking a forgotten driver for a lease brought its verdict again every 4 s, so its tables never expired (635 and 1196).
- A nested poison task took 7 or 8 nodes and not 4, because its confined parent's error was discarded. An error after a child's failure now counts.
- Two confined attempts each kept the other's children waiting for ever (7 of 2,500 seeds with `--writers`). Only the oldest earlier attempt is now kept, after 25 s. Doing that at once cost a poison task a fifth node.
- A parent's children were given up only at its worker's exit, and got a new lease meanwhile. The model check found that, and 6,000 seeds had not.
- A poison task's 10 s of keeping from its ancestors' nodes ran out while it waited for a lease, so its parent was blamed. They now begin after the wait.
- New timings showed that one pause could have a node avoided as slow, by the tasks and downloads that it had held up. Those no longer count.
- A confined attempt that lost was killed at once, which left short a file that it had created and the winner had skipped. It now has time to finish.
- On real machines, 2 of 3,200 files were reopened by a second attempt's leaves just after the top task had been read. A confined attempt that was void, and not yet given up, had been sent `EndConfinement`. Three more paths could free a losing attempt's descendants, and are closed too: while the winner was being secured, while its outcome was withheld, and when the loser had ended just before it.
- The ordinary random plans hardly test this, since most of their tasks have `backup=True`. `tenure-sim run --writers` has trees of long tasks that write.

## What it costs

These are the bounds that `crates/sim/tests/cases/overlaps.rs` asserts, in simulated time from the fault.

| Fault | A task that only computes runs again after | One that writes |
|---|---|---|
| Its node is killed, and there is a head. | Under 0.8 s | Under 0.8 s, also with two levels below it |
| The same, while a descendant's node is paused. | Not measured | 24 to 26 s |
| Its node is paused, cut off, behind a firewall or without power. | Under 2 s | 24 to 26 s |
| Its node is cut off for 10 s, and rejoins. | Not measured | 10 to 12 s |
| Its node is paused for 3 s, or its driver for 15 s. | The first attempt counts | The first attempt counts |

The main job with a paused node (`bench.py nightly --fault pause`, four nodes of one CPU, seeds 1 to 3) took 7.5, 8.5 and 11.2 s, against
8.1, 7.7 and 12.6 s for the release. The machine was heavily loaded, so that shows only that it does not wait for a lease.

- A node that is killed while there is no head costs a writer the whole lease, and so does one whose connection to a remote head ends with a reset.
- A driver that is silent for 25 s loses its running tasks, with no head too. An `Executor(1)`'s first call is never confined.
- A task that freezes its nodes fails three leases later than before: after 83 s on real processes.
- A long task that writes only at its end may lose one whole run to its confinement. That is avoided only if its first attempt had run ten times as long as the wait.
- With `backup=True`, no result is held back for another attempt any more, even after a silence. Such a task should write through `tenure.output`.
- While a parent's lease is stale, each answer visits the submitter's attempts on that runner. A sweep that names attempts visits every ended parent on its node, and an order to cancel visits every child of its attempt.

## New seeds that fail

Of 12,000 new seeds, 10 fail. There were 6,000 with `--writers` and 4,000 plain ones from 7700000, and 2,000 with `--doubts` from 7800000.

| Seeds | Rule | Cause |
|---|---|---|
| 7703582 and 7704178, `--writers` | `OneAttemptAtATime` | From their timing, a nested parent had returned without waiting for its child, and its submitter was then silent for 50 s. The child is let run, since it may be wanted, and so may rewrite a finished file. |
| 7705239, `--writers` | `OneAttemptAtATime` | A child that had finished confined is rebuilt as an ordinary task, while its parent's first attempt is still out. |
| 7701534 and 7704693, `--writers` | `Progress`, of the head's verdicts | Not examined. |
| 7701029 and 7703841; 7702887; 7702913 | `Reclaimed`; `NoFalseDeath`; `RunsWithOneValue`, for a task that never ran | Not examined. |
| 7800679, `--doubts` | `NoStarvation` | Not examined. |

Seed 265 with `--accounts` also fails, with a `NodeCrashedError` for an innocent task. It has not been examined.

## Tests that were replaced

| Test | What it pinned | Now |
|---|---|---|
| Simulator: `a_repeat_that_hangs_delays_its_result_only_for_a_while` | A third run, within 28 s. | `..._does_not_delay_its_result`: within 4 s, and the repeat is killed once it has had time to finish. |
| Simulator: `a_holder_whose_owner_is_further_behind_than_the_slack_never_sees_the_gap` | A refusal after a silence of 50 s. | The refusal after 20 s. After 50 s the lease has killed the holder first. |
| Simulator: the oracle | | New rule `OneAttemptAtATime`. New exemptions `LeaseEnded`, `AttemptGivenUp`, `AncestorGivenUp`, `ChildLeftRunning` and `TaskAwaitsLease`. A verdict of silence is fair at once on a node with no driver behind a firewall, which no plan had before. A task that has run confined may keep from its ancestors' nodes for a lease longer. A worker that starts before its node has heard of the timer may be killed with the rest. |
| `test_poison_tasks.py`: six cases with SIGSTOP | An error within 80 s. | The same checks, within 80 s and three leases. |
| `test_cuts_and_verdicts.py`: `..._was_running_when_its_node_was_cut_off_...`, `..._whose_native_code_...`, `..._whose_subprocess_...` | The old attempt reopens the file, and then completes it. | The file is never touched again. |
| The same file: `test_a_repeat_that_hangs_...`, and the two of the next task of a chain | Two attempts have the file open. | The second starts during the pause and tries to empty the file. It is whole for the reader, which runs once. |
| The same file: `test_a_repeat_that_dies_...` | A second attempt within 30 s. | Within 30 s and a lease. |
| The same file: `test_a_repeat_is_waited_for_though_its_task_allows_backups` | A result waits for an overlapping attempt. | Removed, since the rule gives that up. `test_output_files.py` has backups that write through `tenure.output`. |

S31, S32 and K21 are closed, and their cases lost only their marks. K12 is narrowed to idle workers.
