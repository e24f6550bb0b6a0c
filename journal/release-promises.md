# The promises of 0.2, checked under faults

A model that wrote none of the product listed [the promises](../check/PROMISES.md) from the documents, and extended [the check](../check/README.md) to the new features.
It did not read the product's code. The earlier list had 172 entries, most of them never judged. Older pages cite their ids, which are in `git show 5dce6cc7:check/PROMISES.md`.

## How the new features are judged

- **Four new themes carry the new load.** The 18 older themes keep their load and faults, so their results compare with [earlier runs](checks.md).
- **Values are random where a repeat would otherwise go unseen.** No rebuild can match a kept result, each checkpoint names the one that it was made from, and an actor's answer names its process.
- **Overlapping attempts are found by the order of appends to a trace**, and not by clocks, so a pause cannot fake an overlap.

## The runs

Each run has a head, six nodes and three drivers in network namespaces of one machine. Two ran at once on five cores, while the machine's other cores were busy.

| Commit | Seed | Themes | Task runs | Requests | Faults | Verdict |
|---|---|---|---|---|---|---|
| 5dce6cc7 | 8101 | `everything`, `nodes`, `owners`, `partitions`, `programs`, `stalls` | 150,568 | 121,238 | 86 | Failed: D8 once. See [below](#where-the-check-was-wrong). |
| 5dce6cc7 | 8102 | `feature_drivers`, `feature_nodes` | 21,428 | 24,417 | 36 | Failed: C7, D4 and H1. See below. |
| 5dce6cc7 | 8103 | `absences`, `disks`, `drains`, `feature_leases`, `feature_mix`, `flapping`, `head`, `majority`, `sick`, `singles`, `sizes`, `takeovers` | 314,147 | 257,444 | 240 | Failed: D4 and H1, in the new themes. See below. The other ten were clean. |
| eeaa9d0d | 8104 | `feature_drivers`, `feature_leases`, `feature_mix`, `feature_nodes`, `heads_disk`, `stalled_programs` | 82,400 | 79,478 | 85 | Clean. |
| 8a5f66eb | 8201 to 8203 | `everything`, `feature_drivers`, `feature_leases`, `feature_mix`, `feature_nodes` | 53,833 | 46,390 | Not counted | Failed. Of 15 runs, 11 did not start within 60 s, and two were clean. The other two broke D4, and one of them D5, which are both waits. |
| ee422a0a | 8301 and 8302 | The same five, ten at once on 20 cores | 167,051 | 122,126 | Not counted | **Failed.** Eight were clean. `feature_drivers` 8301 broke D4. `feature_mix` 8302 broke D4, D8, B1, U1, C2, C4, C5 and C30. |

In `feature_mix` 8302, a live driver's reads of one of its own results raised `OwnerLostError`, saying that it "cannot be read now", and went on doing so after the fault had healed. We have not traced it.

The runs on 8a5f66eb went five at once on five cores, and shared their cores with a whole run of CI, which is the likely cause. We did not confirm it.

One more run, `feature_nodes` on seed 8102, stopped before its first request. The check had started its drivers with `python -c`, and `init(resume=...)` rightly refuses that.

## Where the check was wrong

| Run | What the judge said | What had happened | The rule now |
|---|---|---|---|
| `programs` 8101 | D8: a drain ended with status 1. | A task that sleeps for 35 s began 1.4 s before the signal. The documents give status 1 after 30 s. | Status 1 needs the full 30 s, and such a task throughout. |
| `feature_drivers` 8102 | C7: three workers outlived their driver by about 37 s. | The head was dead for the first 24 s of those, and idle workers go only at its verdict. | Tasks must still end within 30 s. Idle workers have 30 s from the head's return. |
| `feature_drivers` 8102, `feature_mix` 8103 | D4: tasks of the lowest priority waited beside idle nodes. | Those nodes ran that job's own long tasks, which the judge did not count. | It counts them. |
| All four new themes, 8102 and 8103 | H1: jobs were missing from the history. | They were running or silent, and the check asked only for those that had ended. | It asks for both lists. Those four records cannot show H1 for such jobs. |

Each of the first two corrections has forged records on both sides of its limit. The first three allow more than the judge did before. Two others have read and accepted them. In the new themes D4 skips a capped account even while it is under its cap.
