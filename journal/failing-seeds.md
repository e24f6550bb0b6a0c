# The seeds that failed on b2aa64cc

Each was traced on a simulator built from that commit, since any change to the core moves them. No exemption was added. The kinds are model-labelled.

## The oracle was wrong

Each correction has a case in `cases/found.rs` that failed before it.

| Seeds | Report | What happened |
|---|---|---|
| 42001035, 42007823 | Freed while held | Nothing was freed. A driver came back from its verdict while it was still cut from the owner, which retained the value. The oracle had assumed that it is listed again soon after waking. It now looks at whether it has been (`awaits_relisting`). |
| 42004685 | An error with no cause | The node had left by a drain. The oracle did not count a stopped node as gone. |
| 42017609 | Two attempts overlap | A confined attempt was released before any outcome had come, and so stood for an ordinary one. |

## The runtime was wrong

| Seeds | Cause |
|---|---|
| 49322, 98187, and 42270 with `--doubts` | [A `wait` on a stalled child](stalled-waits.md). |
| 43000408 with `--small-drivers` | Values that had lost a copy shared one cursor over the nodes, so one of them never came to the only node with room. Each now goes round by itself. The new case was not seen to fail without the fix, but the seed did. |
| 43000543, 43001054 with `--generators` | A task's outcome was not discarded after a failed `wait`. That came with the fix for `wait`, and was never released. |
| 2720, 3231 | A new rule ended leftover workers first when memory was short, and so killed a small one for a leaking one. They now go only if they outweigh the largest. |

A task could also wait behind the tasks of another submitter that its node was holding back (known-68). It now passes them.

## Traced in the second stage

Each was replayed on 68729a50. The kinds are model-labelled.

| Seeds | The runtime was wrong | Mend |
|---|---|---|
| 51000102, and 2025 with `--generators` | A nested task had beaten its confined attempt, and its outcome waited for a driver that had been declared dead. Its inputs and outputs stayed in memory for an hour, against promise 3. | The task sleeps like any other of that job, and runs again if the driver returns. |
| 42011414 | A task with no retries waited for a restarting node, as it should. It was first in a queue that it shared with tasks that need not wait. | Such tasks have their own queue. |
| 530 with `--generators` | A generator never left a node that fell silent while it drained, since only a node in the fleet had its silence timed. | Such a node counts as long silent. |
| 2236 with `--generators` | A restore waited for mirrors at the head of its store's line. | [It waits for 200 ms.](needed-copies.md) |
| 43004914 | A result waited for its second copy on a node whose disk had taken 19 s over one write. | A store whose line has not moved for 3 s refuses a second copy, so the next node is asked. |
| 51010665 | A read of a dead owner's handle failed after 10.04 s, against promise 4. The reader's node was behind, and took the owner's last messages, which were 2 s old, as proof of life. | While a node is behind, only the answer to a ping ends a watch. |
| 51020159 with `--generators` | A generator hung for good. It was cancelled while it waited to hear that its items had been accepted, and its owner no longer answered. | Its own node answers as it is halted. |
| 51011290 | A value whose spill had failed went on lingering, and so was never parked. That came with the mend of seeds-2, and was found before it landed. | Lingering does not count as use. |
| 44257 | A new mirror stayed in memory until its owner's `Park` came back. | Its node sends it to the disk at once. |

In these the oracle was wrong about what had happened. No exemption was added, but each correction passes runs that failed before, so each needs a second reader.

| Seeds | What the oracle missed |
|---|---|
| 678, 2792, 42680, 43031 with `--generators` | A generator starts again for an item that it has passed. The oracle saw only the loss of the item's own node. In three a result that was made from a freed item was lost, and in 42680 the item's source was stuck (`GeneratorStopped`). |
| 48414, and 45653 with `--writers` | A verdict was due, and the head waited because too few members had answered. That is a minority. The oracle now counts it as one, if it finds those members missing itself. |
| 42221 with `--writers` | A cut held up a dead node's last heartbeats, which then made it late. |
| 66007458 | The task was isolated on its owner's node, where no link shows it (`TaskAwaitsIsolation`). |
| 42007758 | A pending task held the value, and its last try waited for a restarting node. The check at rest assumed that no such task is pending (`NodeFailedTasks`). |
| 43000366, 43000505, 51002061 with `--small-drivers` | An input had lost both copies. The oracle took freed bytes, or another owner's copy under another name, for that input. |
| 51011049 with `--small-drivers` | A pending task whose handle had been dropped held its input, while it waited for a lost node to come back with a copy. The check at rest took it for no reference. |
| 51002027 with `--small-drivers` | The node that had room for a copy had joined 0.35 s before. |

A second reader found two of these too broad. The one for 51011049 accepts any node that has lately stopped, whether or not it had the input.
It now needs a node that had the input, and that seed still passes. The one for 43000366 asks a core which copies it has, so a core that wrongly frees a task's input also hides that the task starves.

The two corrections that [the review](review-of-the-core.md) found too broad are narrower. `awaits_relisting` now ends 1 s after the returned driver could reach the owner. `has_outlasted_rivals` needs every other run of the task to have ended, by the oracle's own record.

42015683, 42016060, 43000557, 43000759 and 80651 pass, and were not traced to the end, so their timing may be all that has changed.
65008736 and 42001129 still fail. In each a task brings down one node, and is blamed for three more that died under it. That is L8.
51031834 is L8 too: five nodes in a row died under a sound task.
2601 with `--generators` still fails. Its task left a node behind a cut, and was checked while it tried two dead ones. The oracle was made to look at the nodes that a task had just left,
and that was undone, since it is the wider exemption that was refused for [K35](bugs/K35-handed-back-as-a-cut-heals.md).
51030099 with `--generators` fails because a sleeping generator's next item counts as held, though it has never been made and takes no memory.
51020115 fails too: a node with two leaking workers gave no alarm for 200 ms. That was not traced to the end.

## Traced in the third stage

The nine seeds that were left were run again on b8741519, with the two waiting patches. 52001908 now passes. The other eight fail as before, and none shows a loss or a wrong value.

From 61000000, 400 seeds each ran plain and with `--doubts`, and none failed. One of 400 failed with `--accounts`, and four of 400 with `--twins`. The runs with `--generators` and `--actors` were cut short. All but 61000287 fail on b8741519 too.

| Seed | What is known |
|---|---|
| 61000392 with `--twins` | The head was in a minority, so a lender's verdict took 5 minutes. A twin that could not run confined then waited out a whole lease, counted from the verdict, and the oracle allows 5 s. That is like twins-52. |
| 61000287 with `--twins` | A task waited 10 s for an input of a driver that was short of room. It was not traced to the end. |
| 61000075 with `--actors` or `--twins` | A driver's call raised `ActorUnavailableError` without having run, while another driver and the head were paused. The oracle finds no cause. It was not traced to the end. |
| 61000037 with `--twins`, 61000184 with `--accounts` | A value stayed in memory for 30.5 s, and a task waited 8 s. They were not traced. |

## Still failing at 01d2fc6b

| Seeds | What is known |
|---|---|
| 42001129, 80651 | An innocent task is blamed for crashes that happened to fall on it. |
| 42007758 | A result is kept at rest for over 30 s. A pending task holds it, and waits for a node on which workers had failed to start. |
| 42011414, 42015683, 42016060 | A task waits for 8 to 43 s while a worker is free. They were not traced to the end. |
| 48414, 45653 with `--writers` | A provisional `OwnerLost` comes under overlapping faults, and the oracle does not allow it. |
| 42221 with `--writers` | The head withholds verdicts. |
| 44257 | The new mirror of a pack of recipes stays in memory for over 30 s. |
| 678, 2792, 42680, 43031 with `--generators` | A live worker is killed. This was not traced. |

42003378, 41010, 42554, and 41177 with `--doubts` now pass, perhaps only by their timing.

## New seeds

From 43000000, at 01d2fc6b:

| Kind | Seeds | Failed | Of which fixed |
|---|---|---|---|
| Plain | 8,000 | 2 waits: 43000557, 43004914 | 0 |
| `--generators` | 1,200 | 1 wait, 2 spins | 2 |
| `--doubts`, `--writers`, `--accounts` | 1,200 each | 0 | |
| `--small-drivers` | 1,200 | 5 waits, 1 loss | 1 |

From 44000000, at c68023a5, none of 3,000 plain seeds failed, and 2 of 600 with `--small-drivers` showed waits.

Two of the five earlier waits also fail on b2aa64cc. The others, 43000366, 43000505 and 43000759, are new: their tasks' inputs now [wait for room](limits-of-the-core.md#every-copy-dies-at-once).

## Tests that changed

The pins in `cases/release_seeds.rs` follow whichever seeds still show known-61. Those that stopped showing it must now pass.
`idle_cluster_stops_writing` gives its `wait` a timeout, since the last results no longer become ready with one copy.

## `crashes_spare_their_neighbours`

The time goes to imports. Each of its 100 crashes costs a new worker, and each new worker imports every module that has filled `kit.SCENARIOS`, as in [the three slow scenarios](ci.md#the-three-slow-fault-scenarios). One of those imports pandas and SciPy.

| The scenarios' modules | CPU to import them | One run each, on four cores, with the machine's load near 110 |
|---|---|---|
| All four | 1.71 s, so about 170 s in all | 203 of 50,000 reads timed out at 60 s. |
| Only its own, for diagnosis | 0.11 s | It passed in 41 s. |

Four CPUs need 43 s for those imports alone. The other 41 s were not broken down, and include a line that the scenario writes for each read.
**This is not fixed.** A job's fork server could import such modules once, or a worker could import what fills a registry only when a task reads that.

## Traced in the last stage

From 81000000, 1,000 seeds of each of the ten kinds ran on 17f5ee15, and 20 failed. No exemption was added.

| Seeds | What was wrong | Mend |
|---|---|---|
| 81000268 with `--small-drivers` | **A kept result was lost.** A node drained while the owner and every other machine were full. The owner asked one full node eight times, and never the node with room on the first copy's machine. It let the second copy go, and the first copy's node then crashed. | Once those asks are spent, a ready value that would be left with one copy goes round all nodes. A first try only changed the last four asks. The scripted case showed that the owner may fill up after those. |
| 81000010 with `--twins` | **A job hung.** A twin ran confined beside its silent lender, and read a twin that could not be confined. That one waited for their family to end, and the family waited for the first. | A twin leaves its family when it starts to run, and joins again if it goes back to its original. |
| 81000392 with `--twins` | **A task ran twice at once.** A twin strayed because one of its inputs had, though its original had been given that same input. | Only the handles that stand for originals count. |
| 81000223 with `--twins` | **A dropped value stayed in memory.** A twin and its original shared an extent, and parking took the other's pin for a reader's. | Parking uses the rule that eviction had. |
| 52001673, 52001740, 81000467 and 81000592 with `--actors` | The plan could not end. A method with unlimited retries submitted a task that crashed or killed its actor, and each retry submitted a new one. 81000467 was traced, and the others show the same endless retries of one method. | Such a method has four retries. |

These were traced as far as the table says, and still fail. None shows a loss or a wrong value.

| Seeds | What is known |
|---|---|
| 81000683 and 81000740 with `--twins` | The child of a confined attempt could not be confined, and waited about 20 s. That looks like twins-52, as do 81000623 and 81000808. |
| 81000910 with `--twins` | A worker died each time that its task had returned handles. The task failed with `ObjectFreedError`, which names the wrong cause. |
| 81000528 with `--actors`, and probably 61000075 | An actor's constructor seems to have waited for a call on a silent node. A driver's call to the unstarted actor was withdrawn after 7 s, which `lives::find` intends and the oracle does not allow. |
| 81000975 | A task whose output fits only one node's store waited over 53 s beside that node, where its job's tasks had failed. |
| 81000694 with `--accounts`, 61000037 with `--twins` | A value was in memory just over 30 s after its last reference, while verdicts were held up. In the first it had been fetched again after a damaged spill. |
| 81000908 with `--generators` | A stalled generator's unmade item counts as held, and takes no memory. 51030099 was the same, and now passes by its timing. |
| 81000681 with `--generators`, 81000084 and 81000909 with `--actors`, 81000624 with `--stretches`, 81000669 with `--small-drivers` | A task waited 5 to 23 s beside an idle node. They were not traced. |

65008736, 42001129, 51031834, 51020115, and 2601 with `--generators` fail as before.

### After those mends

From 82000000, 3,000 seeds of each kind ran, and 37 failed. One more, 82000443 with `--twins`, was stopped after nearly 3 minutes, and is slow before the mends too.
None failed plain or with `--stretches`, `--doubts`, `--writers` or `--dormant`. The 19 with `--twins` fail in the same way before the mends.

| Seeds | What is known |
|---|---|
| 82000443 with `--small-drivers` | **A kept result was lost (core-84).** Nodes died silently, seconds apart, while the head held its verdicts back for 5 minutes. The story of the lost value's own copies was not read. From the code, `seconds.rs` replaces a second copy only at its node's verdict. It should do so on suspicion, as is done for replicas. This was found at the freeze, and fails before the mends too. [It was mended afterwards](#a-lost-copy-with-no-verdict). |
| 82000773 with `--small-drivers`, 82002832 with `--twins` | A value was lost with both copies: one damaged and one crashed, or both damaged. That is the limit known-3 or known-4, which the oracle did not recognise. |
| 82000154, 82000517, 82000884, 82002224 and 82002875 with `--twins` | The oracle took a twin's rebuild for its first run. It now counts an original's run that has ended, which a second reader asked for. They pass. |
| 82001834 with `--actors`, 82000412 with `--generators`, 82000509 with `--small-drivers`, 82000647 with `--twins` | Two attempts overlapped (core-83). In the first, an attempt had lost to its backup and then ended with changed files. Its children were left to run beside the winner's. The others were not traced. |
| 82001845 and 82002697 with `--twins` | They are like 61000392. |
| 82000603 with `--actors` | A read of a damaged value waited for a verdict that the head held back. |
| 82000265 with `--actors` | A worker with state was shown a provisional error as its own driver was declared dead. |
| 82001058 and 82001256 with `--actors` | They look like 81000528. |
| 82002103 with `--twins` | It looks like 81000910. |
| 82000642 with `--twins`, 82001743 with `--accounts` | A live worker was killed. They were not traced. |
| 82000080 with `--actors` | A task failed with a full store, and the oracle finds no cause. It was not traced. |
| 82002177 with `--twins`, 82000003 with `--generators` | A result that takes no memory counted as held after 30.5 s. |
| With `--twins` 82000487, 82001419, 82001955, 82002185, 82002736, 82002818 and 82002887. With `--actors` 82000204, 82001036 and 82002740. With `--generators` 82000083 and 82002394. With `--small-drivers` 82000199. | A task waited 5 to 50 s beside an idle node. They were not traced. |

### A lost copy with no verdict

core-84 had two causes. An idle owner never pinged the nodes that held its copies, and a suspect's copy still counted as one of the two.
`owner/copies/stand_ins.rs` mends both. Two scripted cases in `cases/seconds.rs` raised `NondeterministicTaskError` before it, and pass now. Three more guard the old copy, a cut and an overload.

The first try replaced a copy after 3.5 s of silence, if the owner had lately heard any node. With eight nodes that each took 5 s to answer, it asked for 171 copies of 24 values,
because an overload is recognised only when lateness recurs. The rule now waits 6 s, as a head would, and needs a node that answers promptly. The case passes with delays of 2, 5 and 12 s.

Seeds 0 to 3,999 pass. Of 1,500 seeds from 83000000 with `--small-drivers`, only 83000179 failed: a task waited 16 s beside an idle node, as it does without the mend. Of the 3,000 from 82000000, the same four fail as before.

**Seed 82000443 still fails, and does not confirm the mend.** It now stops at about 132 s, before the time at which it showed the loss. A value whose last reference had gone 61 s earlier
got a replica when one of its nodes fell silent, and that replica was in memory (state-85). The seed takes 28 s, so no case pins it.
[A second reader](second-readings-for-0.3.md#the-last-four-changes) found that the new pings set this off, that it lasts under 3 s, and that no loss follows.

Two deaths within about 8 s, and the time that the copies take, still lose the value. The oracle's `BothCopiesLost` still does not count time with no head, so only the scripted cases check that.

### Stores that were not empty

The program that showed waves-74 was not kept. A new one ran 40 times on three nodes, each time with three waves of 60 uneven chains, plain and forced cancels, and a pause of the driver of 2 to 24 s in each wave.
In 24 runs the pause came at a random moment, also while the driver was submitting. Every value that was read was right, the stores were empty within 4 s, and no audit repaired anything.

## The release's run

From 84000000, 2,000 seeds of each of the ten kinds ran on e8f32f5b, and 24 failed. None failed with `--accounts`, `--dormant` or `--stretches`.
All 24 fail the same check, for the same result, on a simulator that was built before that commit. So e8f32f5b brought none of them.

A reader who wrote none of the code traced 13 of them from their replays. The verdicts are model-labelled, and nothing was changed to confirm one. No code, oracle or exemption has changed, so all 24 still fail.
None of the 13 shows a wrong value, or the loss of a kept result. A run stops at its first violation, so it says nothing about what would have followed.

| Seeds | What happened | What is wrong | Covered by |
|---|---|---|---|
| 84001613 plain, and with `--actors`, `--doubts` and `--small-drivers` | **An ordinary result could no longer be read.** The only node of its platform drained, and the node that took its one copy then crashed. Rebuilds on another platform differed, so the read raised the provisional error for an unlike platform. | The oracle counts a platform as gone only after a verdict, and this node was still draining. | The limit known-7, and [unlike machines](../docs/failing-nodes.md#unlike-machines) |
| 84001731 and 84001752 with `--actors` | An actor's constructor submitted a task and dropped its handle. The node was paused for over 20 s, and its timer killed the actor before that task had run. | Promise 5 excepts a task whose submitter dies first. The oracle seems to take the killed actor's table for one that its node keeps. | [That exception](../docs/guarantees.md#promise-5-a-task-never-runs-or-its-result-has-two-values) |
| 84001710 with `--twins` | A twin could not be confined at 136 s, and its lender's node had crashed silently. So many nodes crashed that the head held its verdicts until 384 s. The run was called stuck about 5 s later. | Probably the runtime waits out a lease of 26 s after the verdict, as in 61000392. **The run ends before that lease, so a hang is not ruled out.** | twins-52, waves-71 |
| 84001864 with `--writers` | **Two attempts overlapped.** A task's node crashed, and its driver was paused and declared dead. When the driver returned, a node resumed the old attempt's pending grandchild. The retry began 0.1 s later, while that grandchild ran. | The runtime. The cause differs from the one that was traced for core-83. | core-91 |
| 84001021 with `--actors` | An actor's node crashed silently during its drain, and the only other node was draining too. The owner reported the actor as starting, as it does for a move. A driver's unsent call had waited 10.2 s when the run stopped. | The two disagree. `lives::find` intends that a move fails no call, and the oracle wants an error within 10 s of the crash. | core-94 |
| 84001996 with `--actors` | A task had been sent to two dead nodes, and ran on a third. Its parent was cancelled without `force`. The owner sent `GiveUp` with the cancel, so the worker was killed and not interrupted. | The runtime, since `cancel` promises a `KeyboardInterrupt`. | core-93 |
| 84001374 with `--actors` | A node's disk was full from 8 s to 51 s. At 43 s an actor there returned 1 KiB, and the call failed at once with a full store. The report says that the disk was not full, but the check that failed is that the error came too early. | The runtime, since such a call should wait for 5 minutes. Why it did not wait was not traced. | core-92 |
| 84001978 with `--actors` | A value of 64 KiB was still held, and pinned in memory, 48 s after its last reference. The head had been paused for 51 s, and gave a verdict just before the check. | It is not known. The holder was not found. | core-81 |
| 84001151 with `--twins` | A worker crashed each time that its task had returned handles, and the task failed with `ObjectFreedError`. | The runtime names the wrong cause, as in 81000910. | core-82 |

In two of the runs of 84001613, the plain one and that with `--doubts`, the owner's `Free` reached the draining node after the heir had crashed. The owner had dropped that copy from its list when the heir confirmed its own, and such messages wait for up to `FREE_WITHIN`.
Taking back an unsent `Free` might have saved the value in those two. That was not tried.

The other 11 were not traced. Their reports look like those of core-81 and seeds-52.

| Seeds | The report |
|---|---|
| 84001504 plain. With `--generators` 84000408. With `--small-drivers` 84000074 and 84000673. With `--twins` 84000875, 84001066, 84001165 and 84001269. | A task waited 6 to 27 s beside a node with room. |
| With `--generators` 84001206 and 84001707. With `--twins` 84001302. | A result that takes no memory counted as held after 30.5 to 48 s. |
