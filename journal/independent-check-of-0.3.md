# The independent check of 0.3

A model that wrote none of the product listed [what the brief and the manual promise](../check/PROMISES.md), and ran [the recorded check](../check/README.md) against that list.
The causes given here are model-labelled. The first pass ran while the release was being finished, so that its findings could be fixed. [The final pass](#the-final-pass) ran on the release candidate.

**The final pass showed no wrong value, no lost result and no leak. The check still exits with 1**, because of errors and waits that have rows. The first pass found one loss of data, in a queue, which is fixed.

## What was added to the check

- **Stretches and bundles had no load of their own.** The themes `floods_nodes` and `floods_drivers` now send uneven chains and floods, with errors, crashes, cancels and dropped handles (X1 to X4).
  A scratch build that counted them showed that the load reaches those paths. In one run 50,173 steps went in stretches and 215,742 calls in bundles, and 976 stretches and 3,364 bundles were split after they had been sent.
- **Six nodes hardly use the links' threads.** `CHECK_NODES=14` makes a larger cluster. Each driver then had three such threads.
- **Drains that move actors** have the theme `actors_drains` and the rule A15, from a patch that had never been run.
- **R2 and R3 were no longer exercised.** The checkpoint's function wrote to the record, so 0.3 calls it in every launch (nights-54). The judge took that for a name that was not skipped, though each value was the saved one.
  Four steps in five now log through `logging`, and must be skipped as before. The fifth still writes, and its task must not run again.

## The changes to the judges since b2aa64cc

Each was read for excuses that the contract does not allow. Each new rule has a forged record that the judge must refuse.

| Rule | The excuse was | It is now |
|---|---|---|
| D8 | Any live actor could hold up a drain. | Only an actor with no restart can, and only while a move that made or called it goes on. |
| D29 | Any job's only task on a node excused an extra task, even another job's. | The task that starts beyond the CPUs must be that one. Starts within 0.5 s count as simultaneous. |
| D4 | A task that recorded work kept its node from looking idle for 1.5 s. | It does so for as long as it works. No forgery pins this one. |
| A9 | Once an actor had restarted, any later failure had a cause. | The process that last answered, or a later one, must have ended. |
| A10 | Any call could be withdrawn. | A call with unlimited retries cannot. |
| A14 | Any fault of any node could end a queue. | The node must go, or be silent for 4 s. **One unbroken silence of the driver for 24 s is a new excuse**, which [a second reader accepted](second-readings-for-0.3.md). |

**A wrong step.** The judge also counted two silences under 0.5 s apart as one, for about ten minutes. The second reader showed that this hid known-60, and it was taken out.

The load changed once more, because the fix of record-51 makes `remote` raise the provisional error for such an input. The load repeats that call, and C30 demands a silence in the 5 s before each such error, or a dead owner.

## The first pass

It ran on eight cores of a shared machine, three to five runs at once. The machine's load reached 76. Those cores were a third idle on average, and saturated in 11% of the samples. The host took 0.7% of their time on average, and 28% in the worst 5 s.

| Commit | Seed | Themes | Clean | The others |
|---|---|---|---|---|
| 17f5ee15, then 786bba28 | 9101 | All 31 of that time | 20 | `stalls`, `absences`, `partitions`, `everything`, `stalled_programs`, `feature_mix`: record-51. `actors_drivers`: known-60. `etcd_outages`: known-8. `commands`: D4. `feature_nodes`, `feature_drivers`: R3 under the old load. |
| 17f5ee15 | 9102 | Both `floods_` on 14 nodes, `actors_drains`, `handing_nodes` | 3 | `handing_nodes` did not reach its end. |
| The counting build | 9103 | `floods_nodes` on 10 nodes | 1 | |
| 786bba28 | 9101 | `feature_drivers`, with the new load | 0 | `init` raised `ResumeError`. |
| 9abad93e | 9104, 9105 | `floods_drivers` and `spot_waves` on 12 nodes | 4 | |
| 9abad93e | 9104 | 14 themes | 11 | `actors_headless`: **a queue lost items.** `feature_mix`: record-51. `feature_drivers`: A5. |
| f1a6ec4f | 9101 | `stalls` and `partitions`, twice | 2 | The first two were clean only because the changed load no longer passed a handle inside a list during a silence. With that put back, both show what is left of record-51. |
| 1a9e4fb5 | 9104, 9106, 9107 | `actors_headless` | 3 | |

**The checker's own mistake** spoiled part of the first two rows. It installed a newer version under running clusters. So J1 and H1 broke in `feature_nodes` and `feature_mix` with a message about versions,
and that probably also ended `handing_nodes`. Those themes ran again with seed 9104. Later runs used a private copy of the build.

| Finding | Cause | Outcome |
|---|---|---|
| A queue lost three items while its actor lived (A14). | The product. With no head, a read that met a provisional error was abandoned while it was still pending, and the call that gives its item back failed on that error. A script of 15 lines lost 8 items of 10. | Fixed in 1a9e4fb5. That script, a variant with interrupted reads, and three runs then lost nothing. |
| A handle that was unpickled in a silence failed tasks and waits for good, though its owner was back and held the value (C30). | The product, and a regression since b2aa64cc. The row record-51 had described only a freed value. | Fixed in de5339a8, but for a copy that is passed inside an argument during the silence. |
| `init(resume=...)` raised `ResumeError` when the head fell silent, so a driver that retries `ClusterConnectionError` exited. | The product, as at b2aa64cc. | Fixed in eb6c5f8c. |
| An actor died after its driver was silent for 10 s and, 0.4 s later, for 14 s (A14). | The product: known-60. | Open. The row now says that an actor can die. |
| A node lost its workers' handles 11 s after its pause of 9 s had ended (B1, U3, B10, U2). | The product: known-8. etcd was paused as the verdict came due, and the node rejoined a second after a head led again. That the verdict was saved unheard is inferred from those times. | A stated limit. |
| Calls failed 11.3 s after their actor's death, where A5 allows 10 s. | The product, by design since this round. The driver could hear nobody for 30 s, and was told 0.4 s after that ended. | The judge still refuses it. The manual's writer was asked to state it. |
| A read gave a provisional error 3.9 s into a silence, where the judge wants 4 s (C30, in `stalls`). | The judge. The same owner had been silent for 2 s until 0.1 s before. | The judge still refuses it. |
| A task waited 5.3 s beside an idle node, where D4 allows 5 s. | Probably the load. The cores were saturated then, and the task began in a new worker. | It did not recur. |

The waits of up to 27 s and the two failed drains of [the last check](recorded-check-of-actors.md#with-stretches-on-an-overloaded-machine) did not recur in these runs, which points to that machine's load of 100 to 200.
Nor did waves-74: the stores were empty after each run with cancels and silent drivers.

## The final pass

It ran on e8f32f5b with seed 9201, eleven runs at once on 24 cores, and took nine minutes. The machine's load reached 105. Those cores were 16% idle on average, and saturated in 8% of the samples. The host took 0.4% of their time.
The 38 runs had 663 faults, 620,000 recorded runs of tasks, 464,000 reads, and 1.6 million traced steps and calls.

| Runs | Findings |
|---|---|
| 26 of the 34 themes | None |
| `floods_nodes`, `floods_drivers`, `spot_waves` and `actors_nodes` again, on 14 nodes | None |
| `stalls`, `absences`, `partitions`, `flapping` | record-51 |
| `owners` | record-51, and the check's own bug |
| `feature_drivers` | check-81, and the check's own bug |
| `programs` | check-82 |
| `etcd_outages` | U2 |
| `owners` again, with the check mended | record-51 |
| `feature_drivers` again, with the check mended | record-51 and check-81 |
| `feature_drivers` with seed 9202, with the check mended | check-81 and H1 |

### What broke

| Finding | Evidence and cause |
|---|---|
| record-51 | A task was given a handle inside a list, during the silence in which its driver had unpickled it. The task raised `OwnerLostError` after the owner was back. The row says so. |
| check-81 | A driver read such a handle of a dead owner during its own cut of 30 s, and got `OwnerLostError` after 26 s, in both runs of seed 9201. With seed 9202, `pickle.loads` took 15 s, in 5 s of which the driver was deaf. From reading, a load waits while its driver hears nobody, and a read now loads the name again. |
| check-82 | Two nodes were silent for 2 and 5 s under a tree of nested tasks, so parts of it ran twice. The driver had the right value at 64.1 s. From 65.1 to 66.6 s, seven attempts that no longer counted got `TaskCancelledError` from `get`, where the manual says that such an attempt is killed. |
| U2 | The judge is too strict. A node's new process had started while etcd was paused, so it had never joined. The head answered without it, a fraction of a second before it did join. |
| H1 | The history listed a driver as running 70 s after it had lost power. The head was mute for 30 s from just before that verdict was due, and gave it 19 s after it could decide again, which was under 2 s after the question. The manual allows that delay, and the judge does not. |
| The check's own bug | `remote` raised `OwnerLostError` for an input whose owner had really died. That is right, but the load from the first pass repeated the call for ever, and its new rule knew only silences. So C30 and U1 broke. The load now stops 6 s after the last silence, and the rule accepts a dead owner. Judged again, the two records keep only the U1 of that endless loop, beside the findings above. |

A second reader accepted that mend, from reading, and found it wider than it need be. The rule now accepts a refusal only for a top-level argument that the caller had unpickled.

The rules U2 and H1 were left as they are. That `OwnerLostError` goes on saying "not confirmed" after the head's verdict on a silent driver, since such a driver may return.

### Each promise

These are the 34 themes on six nodes, and the three later runs where they broke something. [The list](../check/PROMISES.md) explains the ids. A number is how many cases were judged in the 34.

| Verdict | Promises |
|---|---|
| **Broken** by record-51 | B1, U1, U3, C2, C4, C5, C30 and D1. Each case was an error, and not a value. |
| **Broken** by check-81 | B4 |
| **Broken** by check-82 | B1, U1, C14 and C20, only inside attempts that no longer counted |
| **Refused by the judge**, where the manual allows it | U2 and H1, once each |
| Held: the brief | B2 (65,576), B3 (6,484), B5 (1,627,527), B6 (2), B7 (121), B8 (2), B9 (305), B10 (252,520), B11 (213) |
| Held: tasks and handles | C1 (487), C6 (447), C7 (118), C8 (2,310), C9 (1), C11 (12,400), C12 (435), C13 (12,692), C15 (6,240), C16 (1,176), C17 (257), C21 (50,980), D2 (6,286), D4 (213,662), D9 (641), F1 (1,146) |
| Held: members and disks | C18 (204), C28 (6,179), D3 (293), D5 (142), D6 (299), D8 (46,623), D10 (78,020), D15 (1,356), D16 (1,627), D21 (13) |
| Held: batches, generators and files | T1 (1,002), T2 (110), S1 (608), S2 (206), K1 (980), W1 (928), W2 (1,872), W3 (1,425), F2 (5,096) |
| Held: actors | A1 (1,844), A2 (35,439), A3 (539), A4 (37,805), A5 (27), A6 (254), A7 (7,552), A8 (325), A9 (979), A10 (237), A11 (17,005), A12 (231), A13 (4), A14 (205), A15 (6,031) |
| Held: hand-over, stretches and bundles | V1 (964), X1 (2,544), X2 (187), X3 (1,667), X4 (757) |
| Held: overnight jobs and sharing | R1 (4,758), R2 (1,076), R3 (494), J1 (20), O1 (39), O2 (21), O3 (342), O4 (3), P1 (477), P2 (14), P3 (14,543), D29 (546,021), G1 (1,721) |

### Not exercised

Every judged promise had at least one case, but B6, B8, C9, A13 and O4 had under five. A5 and A14 held here, but nothing was changed for the first pass's findings under A5 and known-60, so they can break again.
In the 38 runs, 19 provisional errors were not judged, because their reader died before it could read again.

No judge covers the subjects in [the list's last table](../check/PROMISES.md#promised-and-not-judged-here). These are the ones that matter most for this release:

- State, sent code, certificates and scaling.
- Most rules for a relaunch, among them those of 7ec0051a. The check has only a function that changes nothing, and one that appends to a file.
- e8f32f5b's own subject, the copies of a kept result whose owner is short of room.
- How soon a small job's task starts, and how far back a replica lets a rebuild go. Only the bound on overbooking, and the values of slow chains, are judged.
- Real machines, and clusters of more than 14 nodes.
