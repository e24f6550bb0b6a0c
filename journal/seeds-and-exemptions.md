# Nine failing seeds, and three loose exemptions

[Leases](leases.md#new-seeds-that-fail) left seven seeds unexamined besides its three overlaps, and two more failed with `--accounts`.
None was a wrong value. Four were faults of the system. In the other five the oracle was wrong about what had happened.
`seeds_that_once_failed_at_their_own_pace_keep_every_promise` runs all nine, with their plans unchanged.

## Mended in the system

| Seed | Cause | Mend |
|---|---|---|
| 265, `--accounts` | A sound task got `NodeCrashedError` after its only machine had crashed four times. One machine's crashes are meant to need twelve. But it had restarted before its verdict, so the roster had two nodes that fitted. | A suspect that has been silent since the latest node joined is not counted beside that one. Counting only the nodes that answer was tried first, but a task that freezes one of two nodes would then cost twelve. |
| 1096, `--accounts` | A node's quota for an account was lowered under two running tasks. It then told other jobs that only the quota was taken, so a task waited there for 20 s beside an idle node. | It reports the quota or what is in use, whichever is more. |
| 7701534 and 7704693, `--writers` | A cut held up the last heartbeats of a node that died meanwhile. They counted as a late answer from a fourth machine, so the head took the fleet for overloaded and withheld verdicts for 6 s. | A verdict takes back its machine's late answer. If the verdict comes only after the head's next tick, the 6 s remain, since the head cannot tell. |

## Corrected in the oracle

| Seed | What the oracle had wrong | Now |
|---|---|---|
| 7702913 | A node retired a worker whose child had been given up, and kept its table. The oracle knew of that only for workers that had declined a task themselves. It took the table for empty, and the node was then shut down under a pending task. | It asks the node, so every promise is now checked for these tables too. The task falls under `SubmitterDied`. |
| 7701029 and 7703841 | A finished task holds its inputs while an earlier attempt is out on a dead node with no verdict (`ReclaimAwaitsHead`). The oracle did not connect an owner's copy of a borrowed input with that input. The copy was on disk. | Such a copy is judged as its input is, and a pending task of its owner with that input refers to it. |
| 7800679, `--doubts` | A child waited for a lease from a dead driver, while the head was paused. The guarantees allow that, but the oracle allowed only 55 s. | It allows it until that driver's verdict. |
| 7702887 | A worker that started between the kernel's kill and the node's hearing of it was killed too. | It already passed, after the last change to the oracle that [leases](leases.md#tests-that-were-replaced) lists. |

## Two later seeds

Of 1,200 more from 8800000, two failed. The same test has them.

| Seed | Cause | Mend |
|---|---|---|
| 8800693 | **A job hung for good.** A task had crashed on all three nodes. Its last try was handed back while one of those counted as dead, so it was barred from them until another came. Only a review lifts that bar, and the task's reviews had ended. | In the system. A bar starts the reviews again. |
| 8800043 | An input's rebuild had differed, so its reader waited for the only copy, on a failing disk. The oracle took the reader for ready. | In the oracle. `TaskAwaitsDisk` covers exactly that. |

## The exemptions

| Exemption | It excused | It now needs |
|---|---|---|
| `AttemptGivenUp` | Any kill of a task whose confined attempt had been heard. | A descendant of the winner was unfinished or had an attempt out, or the task is to run again. |
| `TaskAwaitsLease` | Any wait by a descendant of a confined attempt that may have lost. | The winner's outcome came within the last 5 s, not counting cuts and pauses on the way down. |
| `LeaseEnded` | Any kill after silences that added up to a lease, however long ago. | Those silences came no earlier than a lease before the attempt was sent. |
| `BothCopiesLost` | Any loss after a verdict on the owner, or after one damaged copy. The node of the rebuild that differed counted as one of the two. | Two nodes that had that value have each lost it: by death, by damage, or by giving up a silent driver's values after 10 minutes or for a full disk. |

Under the tighter rules 6,000 seeds ran with `--writers`, 4,500 with `--doubts`, 1,200 with `--accounts` and 3,600 plain ones. `LeaseEnded` was tightened
last, and ran on 2,000 with `--writers` and the plain ones. They found no new fault of the system, and five used `BothCopiesLost`.
A new planted bug kills every ordinary attempt that has lost to a confined one, which the old rule excused.

One seed, 7700080, corrected a first draft. The winner had read its only child, but that child's first attempt was still out on a node that was cut off.
That counts as a descendant that is left, so the parent's first attempt is killed, although nothing waits for it. It could be spared if a runner told the
submitter when a descendant is really waiting.
