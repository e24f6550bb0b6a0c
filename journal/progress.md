# Progress

## Where the issues stand

Unless it says otherwise, a figure here is from one run on four busy cores. [The figures](../docs/performance.md) has those from a quiet machine.

| Issue | Landed | Left |
|---|---|---|
| 57, faults | [Orphans have leases](orphans.md). [The failing seeds](seeds-and-exemptions.md) are mended, one of them a hang. Seven more [steps are bounded](bounded-steps.md). Each worker has a kill timer. | **After a control group is frozen past a lease, a task's subprocess can rewrite a finished file.** Three kinds of step are unbounded. R18, R14 and R5 keep their rows. |
| 58, structure | `WorkerKey`. | **The Python packages import each other in cycles**, by 33 imports. The folders in `owner/`. CI takes over 20 minutes, and has not run on 2 cores. `python/tenure` has 34,300 lines. |
| 59, overnight | [The values behind handles are compared](replay.md#handles-among-a-checkpoints-inputs). | The bound of 3% is unproven. A change in place, an unreadable object and an actor's state are not compared. |
| 60, sharing | The batch loses 2.5 to 4.1% beside urgent work. The earlier 9.6% was the benchmark's error. Pre-emption by control groups. | Version 2 of control groups has not been run. |
| 61, pricing | [`replay`](replay.md). [A batch's items are kept apart](items-apart.md). Reading 100 million results takes 1.4 GB, and the earlier 2.3 counted pages twice. | The bound of 1.2 for the QuantLib book is unproven. `replay` lacks a large argument that was passed by value, if the task failed or returned a number. |
| 62, speed | [The check of state](cost-of-the-check.md), [the task's path](wake-ups.md), [pickles](quick-pickles.md), [the cost of a fault](cost-of-a-fault.md) and [stragglers](stragglers.md). Against Ray, 7.6 times over 97 cases. | The main job's limit is too noisy to show 0.93 with a kill, so time its tasks in the run itself. Short steps (0.49 for 0.60). Empty tasks (155,000 for 250,000). Seven cases are slower than Ray. `constant` gains nothing measurable. |
| 63, scale | [Lost machines](lost-machines.md), [146 bytes a result](owner-memory.md), [sites](sites.md), and a simulated fleet of 10,000 nodes at 500,000 tasks a second. | Nested tasks under one root take twice their limit, and the handover is not built. The main job under steady losses reaches 0.86. Three sites cost a short job 15 to 42%. **Losing a site opens connections as nodes times jobs**, and each node still holds the whole roster. The run on 4,000 real processes. |
| 64, actors | [Actors](actors.md), [generators](generators.md), and [GPUs and options](resource-options.md). | No real GPU was to be had. Streams are 12 to 15 times as fast as Ray's, for a goal of 20. Ray was timed on one node only. An actor's arguments have two wrong answers. A job that is cut off can still call its actor after another has taken the name. |

Work on speed began once the overlaps and seeds that were then known had been mended. The frozen group was found after that.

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
- A worker that is stopped alone for 25 s, on a node that has work, is killed.
- Backups are confined, and on by default for a slow node, so a task's appends can repeat there.
- `remote` waits once a driver has a million unfinished tasks.
- Tiny items of a batch are two or three times slower with a mutable fixed argument.
- Without the kernel's list of written pages, a job beside 50,000 objects takes 2.6 to 3.7 times its limit unless they are `constant`. With it, [one race](cost-of-the-check.md) with a native thread can hide a write from a call.

## What was checked

- [On real machines](actors-and-streams-on-machines.md), by somebody who wrote none of it. After the workers' timers, 5 of 12,532 files were wrong, all by subprocesses after a freeze.
- Ten chaos runs passed on ea6acfc9, with seeds 70601 to 70610, and so did the 40 further fault scenarios, with seed 70511.
- [The speed shortcuts](review-of-the-shortcuts.md) gave no wrong answer. That review found five in actors, and two in checkpoints.
- [The changed fault tests](review-of-orphans-and-backups.md) had six rules that were too loose, which are tightened. Nobody else has read the changed tests of state and values, or the two corrected benchmarks.
- Actors and generators have simulations of their own, and are not in the main one. Nor are sites, or the routing of `per_worker`.
- No change was timed against its own parent on a quiet machine. The bound of 2% on what protection from losses costs is not measured.
- Not run since the protocol changed: most model checks, the planted bugs, the fuzzers, the soak, the audit, and most of `check/`.

## Next

1. The frozen subprocess. A socket's timeout can signal a whole group, as [the page on real machines](actors-and-streams-on-machines.md) says.
2. The wrong answers in actors' arguments.
3. The connections after a site's loss, and then the run on 4,000 real processes.
4. The cycles between the Python packages, with a test, while nobody else is editing them.
5. The owner's loop and the caller's thread, which each take about 5 µs a task, and the store's page faults.
6. The checks and figures of the release.
