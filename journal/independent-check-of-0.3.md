# The independent check of 0.3

A model that wrote none of the product listed [what the brief and the manual promise](../check/PROMISES.md), and ran [the recorded check](../check/README.md) against that list.
The causes given here are model-labelled. The first pass ran while the release was being finished, so that its findings could be fixed. The final pass ran on the release candidate.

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

The load changed once more, because the fix of record-51 makes `remote` raise the provisional error for such an input. The load repeats that call, and C30 demands a fault in the 5 s before each such error.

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
