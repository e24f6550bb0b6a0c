# The checks before release 0.2

Two passes were planned. **Only part of the first was made**, on 5dce6cc7, and the protocol has changed since.

| Check | CPU time | Result |
|---|---|---|
| `tenure-sim run --from 65000000 --seeds 20000` | 18 min | 8 failed. No value was wrong. |
| `tenure-sim run --writers --from 7000 --seeds 6000` | Not measured | 3 failed. |
| The 27 lines of `make model-check`, with the unproven reduction below | 58 min | 24 passed, and **`silence results` broke three properties**. `silence nested` and `silence third-party` were stopped after 15 CPU minutes each. |
| `plant.py simulator --seeds 1000`, on a slightly later commit | 29 min on four shared cores | Stopped after about 40 of 155 bugs. "A dead owner's covers end at once" and "A follower counts though its leader's output was not accepted" were missed. The default is 20,000 seeds, and the first once needed 2,251. |
| `plant.py model`, `make fuzz`, `make fuzz-core`, the further fault scenarios, `--doubts`, `--accounts` | | **Not run.** |

Later, the 40 further fault scenarios passed on d76c34da with seed 90801.
On ee422a0a, 8 of the 20,000 seeds from 66000000 failed, and none has been examined. Tasks waited in 66007458, 66014639, 66019141 and 66019842. A worker was killed for no known reason in 66001148 and 66007703.
A task ran again in 66002518, and a loan was left over in 66017101.

A reader found that a runner still let children start elsewhere while its request for a lease without children awaited its answer. If it was killed then, its task could run again beside such a child.
The runner now stops as the request leaves. We did not reproduce that race, and no test pins the mend.

## The failing seeds

No oracle was changed. The open seeds have no expected-failure cases of their own.

| Seed | What happens | State |
|---|---|---|
| 8491 and 12067, `--writers` | A child ran on its submitter's own node, and left only orphans. It was awaited until its lease ended, which a node's lease to itself never does. So its parent's retry hung. | Mended. |
| 9753, `--writers` | A task raises with an unfinished child, and its submitter then has its verdict. The attempt is revoked but its family is not given up, so the child gets no lease and is not stopped. Probably `Runner::halt` revokes it because its outcome was still withheld. | Open. |
| 65001460 and 65012706 | A submitter is over 15 s behind with its messages. Only one request for a lease is out at a time, so two late answers add up to a lease, and the worker is killed. | Open. |
| 65015648 | An attempt that lost to a confined one is killed, and the oracle finds no reason. | Open, not explained. |
| 65008736 | A task gets `NodeCrashedError` after four nodes crashed, of which the oracle puts one down to it. | Open, not explained. |
| 65017007 | A value that only a lingering hold keeps is copied into memory again at a verdict. | Open. |
| 65015528 and 65018857 | A driver joins a new head that one node cannot reach. It learns that node's address but not its resources, and so leaves it idle. Both pass if the oracle goes by the resources. That change was not reviewed, and is left out. | Open. |
| 2332, on 8a5f66eb | A child stays queued on a busy node for 5 s, while its submitter's node has room. | Not examined here. |
| 65004684 | A task is handed back as a cut heals. | Looks like [K35](bugs/K35-handed-back-as-a-cut-heals.md). |

## What the model check found

With that reduction, `tenure-model --faults silence results` failed within a second. Node c is declared dead and rejoins. It makes a value, whose handle
b returns to the driver. The driver has not yet heard the verdict, and gets `Rejoined` and `Ended` in one batch. It then sends `Settled` without waiting to be listed at c.
If b's `Release` reaches c before the driver's `Hold`, the value is freed and the driver's read fails. This was confirmed neither by the plain search nor on real processes.

The driver had postponed the news of c's return until it had gone through the verdict, but read on in b's batch while c counted as dead. The rest of that batch, and b's later ones, now wait too.
With that mend the same check broke no property in 330 s on two cores, but did not finish. Without it, it fails within 8,000 states. Seeds 0 to 3,999 gave the same result as before it: only 2332 failed.
**No test in CI pins the mend.** Two scripted simulator cases were tried, and were dropped because they passed without it too.

## Making the model checks smaller

| Change | `crash results` | `crash,haste results` |
|---|---|---|
| None | 338,317 states | 5,952,482 at fd43c985 |
| The fingerprint leaves out a count of messages | 276,961 | |
| It also leaves out a flag that only brings a tick forward | 173,987 | |
| States that differ by ticks with no effect are also visited together | 30,544 | 382,710 |

**None of this is in the release.** It is on the branch `checks-model-reduction`. The last change is a subset construction, which should cover exactly the states of the plain search.
The test of that fails, for a reason that is not known: it covers 8,088 states of `results`, and the plain search reaches 5,544. It gains little on `worker,haste value`
(25.0 million against 30.9 at fd43c985), and `silence suspect` has more states than it had then (14.7 million against 3.5). No bound was lowered.
The search there is depth first, and no run took over 5.6 GB.

## Planted bugs and decoders

`plant.py` now builds once, with each bug behind a switch. Two bugs no longer compiled, and had their paths corrected. Three were moved into functions' bodies.
One of those, "One wrong read costs a copy", now changes the limit only for mismatches.

A seeded mutation test covers a saved run's documents and a submitted folder. It found that a damaged `folder.tar.gz` could unpack to **another script with no error**,
since `tarfile` stops before gzip's checksum. That is mended. These new decoders still have no fuzzer: the policy file, the history's records and logs, the ring buffer,
an actor's `Method`, `Arguments::read_start`, and in Python the batches' orders, the exit note and the environments' files.
