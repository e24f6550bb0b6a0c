# Progress up to 0.2.0

## Where the issues stand

[The figures](figures-before-0.3.md) has the measurements from a quiet machine.

| Issue | Landed | Left |
|---|---|---|
| 57, faults | [Orphans have leases](orphans.md), and most [steps are bounded](bounded-steps.md). [A frozen attempt's subprocesses are killed](frozen-subprocesses.md): none of 3,459 files was wrong on real machines. | **35 of 1,305 files were wrong where a subprocess had left its worker's group.** Three kinds of step are unbounded. A computing task that raises waits for the lease. R18, R14 and R5 keep their rows. |
| 58, structure | [The Python packages are layers](python-layers.md), with a test. | The folders in `owner/` have cycles. CI takes 23 minutes for a goal of 20, and only a sample has run on 2 cores. The tests have duplicates. |
| 59, overnight | Checkpoints, `submit` and history. On real machines a destroyed driver resumed in 29 s. | Checkpoints cost a job of 30 s 6%, and the bound of 3% on a job of three minutes is not measured. A change in place, an unreadable object and an actor's state are not compared. |
| 60, sharing | The batch loses 2.5 to 4.1% beside urgent work. | Version 2 of control groups has not been run. |
| 61, pricing | The QuantLib book takes 1.09 to 1.16 times its least time, for a goal of 1.2. | `replay` lacks a large argument that was passed by value, if the task failed or returned a number. The bound of 2% on observation is within the noise. |
| 62, speed | Latency, reference data with no declaration, and the mean against Ray. [The profiles](what-bounds-speed.md) show what bounds most of the rest. | The main job has 0.89 of its limit, for goals of 0.93 with a kill and 0.90 with a pause. Short steps have 0.50 for 0.60, empty tasks 131,000 for 250,000, and `constant` 1.18 for 1.15. Five cases are slower than Ray. |
| 63, scale | [Lost machines](lost-machines.md), [146 bytes a result](owner-memory.md), [sites](sites.md), [10,000 simulated nodes](ten-thousand-nodes.md), and [4,000 real ones](four-thousand-nodes.md) with every answer right. | The real fleet reached 0.59 of its limit, since one driver's loop bounds the largest job. Nested tasks under one root take twice their limit, and the handover is not built. Three sites cost a short job 15 to 42%. The bound of 2% on protection from losses is not measured. |
| 64, actors | [Actors](actors.md), [generators](generators.md), and [GPUs and options](resource-options.md). | No real GPU was to be had. Actors have four rows among the wrong answers. |
| 65, release | Version 0.2.0, its changelog, and [the checks of upgrading and installing](release-0.2.md). [The promises](release-promises.md) include the new features. | [Several checks](release-checks.md) did not run or did not finish. The last check failed. Seventeen seeds and about 18 other open bugs have no expected-failure test. The figures are from a few commits before the last. |

Empty tasks ran at 155,000 a second at ea6acfc9, beside 42,400 for c2763174. The latest series has 131,000 beside 32,600, so the fall is probably the machine's.

## Stored formats

| Format | Version | Commit |
|---|---|---|
| Saved runs | 1 | 744e3bb9, with submissions from c5339ff2 and batches from 808cb08b |
| History | 1 | 8c6fe9b5 |

## An earlier comparison on the quiet machine

| | 0496515b | 0cb4632c |
|---|---|---|
| `nightly`: million tasks an hour | 29.9 (16.4 to 34.9) | 34.3 (33.6 to 35.3) |
| `nightly`: share of the limit | 0.74 (0.52 to 0.94) | 0.88 (0.85 to 0.91) |
| The same with `--fault pause` | 0.87 (0.83 to 0.91) | 0.93 (0.92 to 0.94) |
| The same with `--task-ms 0.2` | 0.23 (0.22 to 0.24) | 0.48 (0.45 to 0.50) |
| `tasks`: empty tasks a second | 35,300 (21,500 to 39,600) | 113,000 (112,000 to 132,000) |
| `latency`: one call, median | 0.49 ms (0.41 to 0.61) | 0.10 ms (0.10 to 0.12) |
| `latency`: slowest 1% | 0.94 ms (0.74 to 1.99) | 0.87 ms (0.84 to 0.88) |
| `reference_data.py`: times its limit | | 1.25 (1.24 to 1.26) |

The ranges of the first two rows overlap, so they show no gain. The host took CPU time from the earlier commit's first run, and the limit itself varies by about 10% between runs.

## Costs that are kept

- A task that writes waits up to 25 s for a silent node, and so does one whose confined attempt raises.
- In a fleet of over 256 nodes it waits for a killed node too, if that node had tasks with children.
- A worker that is stopped alone for 25 s, on a node that has work, is killed.
- Backups are confined, and on by default for a slow node, so a task's appends can repeat there.
- `remote` waits once a driver has a million unfinished tasks.
- Tiny items of a batch are two or three times slower with a mutable fixed argument.
- Without the kernel's list of written pages, a job beside 50,000 objects takes 2.6 to 3.7 times its limit unless they are `constant`. With it, [one race](cost-of-the-check.md) with a native thread can hide a write from a call.

## What was checked

- [The promises](release-promises.md), [the simulator and the models](release-checks.md), and [real machines](four-thousand-nodes.md), each with its failed runs.
- Ten chaos runs passed on ea6acfc9, with seeds 70601 to 70610.
- Three late mends of the core have had no independent review: a batch that announces a rejoin, a node that passes its trial, and a lease that stops covering children. Only the second has a test.
- Nobody else has read the changed tests of state and values, or the two corrected benchmarks.
- Actors and generators have simulations of their own, and are not in the main one. Nor are sites, or the routing of `per_worker`.
- No change was timed against its own parent on a quiet machine.
- The fuzzers, the soak and the audit have not run since the protocol changed.

## Next

1. [The result that stayed unreadable](release-promises.md#the-runs) in the last check. Then [the unfinished mends](unfinished-mends.md) of four wrong answers, which are on the branch `unfinished-mends`.
2. The failing seeds, a test for each late mend, and fuzzers for the new decoders. The branch `release-leftover-tests` has tests for four old bugs, which have run only once.
3. Subprocesses that leave their group, which a control group for each worker could end.
4. The owner's loop, which bounds both empty tasks and the largest job of a fleet.
