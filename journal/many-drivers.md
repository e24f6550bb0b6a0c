# Many drivers: starting workers, and sharing a fleet

This was the design of 0.1. [Allocation](allocation.md) has replaced its homes, debts and footprint.

The benchmarks are `fleet.py crowd`, `fleet.py shares` and `bench.py neighbour`, and the simulated tests are
`starts.rs` and `shares.rs` in `crates/sim/tests/fleet`. Every real run is given. All were on one 32-core machine,
with compilers and simulators running beside them at the lowest priority, and without link-time optimisation.

## A crowd of small jobs (measured)

300 drivers offer 30,000 empty tasks a second in Zipf shares, in a batch every 50 ms.

| | Nodes × CPUs | Tasks a second | Least served | A batch's p99 | Threads and processes started a second |
|---|---|---|---|---|---|
| Before | 32 × 4 | 4,784 | 0.00 | 5.8 s | 8,500 |
| After (two runs) | 32 × 4 | 29,992 and 29,996 | 0.99 | 7 and 10 ms | 200, in the first |
| | 8 × 4 | 29,998 | 0.99 | 4 ms | |
| | 128 × 1 | 29,999 | 0.99 | 5 ms | |

**The cause.** In a profile of the whole machine, 10% was `fork`, 24% page faults and 14% exits. It fed itself. A
job took any free CPU, on any node. There it needed a worker, whose start held that CPU, so the next job found its
own node busy and moved too. Crowded nodes retired the workers that were left behind, so they never caught up.

**The cure** (`placement/footprint.rs`). A node is *warm* for a job from when it is sent work until it says that the
job's last worker has gone. Tasks that are shorter than a start keep to warm nodes. They take a cold one when they
fill more than a quarter of the warm CPUs' time, or when nothing has finished for 100 ms. Longer tasks, and those of
unknown length, go to any free CPU at once, as before.

That needs a task's true length, most of all in a storm. So the worker now times it, after loading its function.
The node's clock counted the worker's start, and every wait for a core. The two changes were measured only together.

**The price.** If a function that has been short turns long, its tasks may wait 100 ms for idle nodes that are cold.
The crowd still keeps 1,100 to 1,500 workers, and its first 4 s or so go on starting them.

Not built: a runner that makes a short task wait for its job's busy worker rather than start another. It would
save workers, but starts were no longer the bottleneck.

The simulator did not show the collapse while a start took 5 ms. At 40 ms it does: 6,214 starts for 60,000 tasks
without the cure, and about 200 with it.

## A neighbour's calls (measured)

`bench.py neighbour`, on 8 nodes of 4 CPUs, had a p99 of 34 to 75 ms. It is now **40, 35, 36, 34 and 35 ms**.

With each call traced, the p99 was 42 ms before, and 34 and 40 after. The slowest calls spent nearly all their time
waiting to start, with 20 ms tasks on every CPU and no core to spare. The 70 ms of earlier runs did not recur, so its
cause is a guess: the calls wander over all the nodes, and some found that their worker had been retired. They now
keep to warm nodes. Tasks are never preempted, so the p99 will follow the other job's task length.

## Fair shares

A driver tells a contended node what it has had elsewhere, as in dmClock. That alone was fair only with a limit on
debt that had been fitted to two fleets. These are the rules now (`placement/share.rs`, `runner/queue.rs`), each
with the range of shares that the simulator gives without it.

| Rule | Why | Without it |
|---|---|---|
| A job queues behind others only on its *homes*: 3 nodes, and 6 more for each node's worth of CPU that it deserves. | A job that queues everywhere has its turn everywhere at once, which on a large fleet is half a minute of its share. | 0.71 to 1.64 on 64 × 2 |
| Its window on a contended node is twice what it deserves there. | It was half the node, which is too little for a heavy job, and far too much for one of 300. | 0.63 to 2.49, for weights of 1 and 4 on 8 × 1 |
| What it sent before it met a rival is no debt. | It had an idle fleet, and would repay that at a 300th of the pace. | 0.08, for a job with a head start |
| It recalls what it has queued on nodes that cease to be homes. | The same, when a crowd comes one by one. | 0.73 on 384 × 1 |
| Debt has no limit, but is forgiven after a long wait. | A task that can run only on one node must not starve. But any limit is less than one round of some fleet. | 0.50 to 2.00, for three jobs on 128 × 1 with a limit of 10 s |

Nobody knows the fleet's total weight. Each job states its weight divided by its number of homes, and a node adds
up those that queue on it. That sum samples the weight for each node, however many homes the jobs keep, so
there is no feedback to oscillate. It costs 0.7 messages a task on a fleet that is four fifths busy.

**Simulated**, with weights of 1, 2 and 4, backlogs of very different lengths, and 50 ms tasks:

| Nodes × CPUs | 3 jobs | 24 jobs | 300 jobs | 300 jobs, before |
|---|---|---|---|---|
| 8 × 4 | | | 0.90 to 1.07 | 0.94 to 1.18 |
| 4 × 32 | 1.00 | 0.99 to 1.01 | 0.93 to 1.10 | |
| 16 × 16 | 1.00 | 0.99 to 1.02 | 0.93 to 1.07 | |
| 32 × 4 | 1.00 | 0.99 to 1.01 | 0.93 to 1.07 | 0.89 to 1.14 |
| 64 × 2 | | | 0.92 to 1.06 | 0.47 to 1.18 |
| 128 × 1 | 1.00 | 1.00 to 1.01 | 0.93 to 1.09 | |
| 512 × 1 | 1.00 | 0.98 to 1.01 | 0.94 to 1.07 | |

The 3 and the 6 are not finely tuned: 2 and 4, and 4 and 8, were as fair with 300 jobs on each of six fleets. With
8 and 16, jobs outnumbered a node's workers, and one fleet of two had 0.76.

**Measured**, with 300 drivers whose tasks sleep, over 30 s:

| Nodes × CPUs | Task | Shares | Within 20% | |
|---|---|---|---|---|
| 64 × 2 | 50 ms | **0.96 to 1.03** | all | |
| 8 × 4 | 10 ms | 0.87 to 1.08 | all | before the rule on recalling |
| 64 × 2 | 50 ms | 0.69 to 1.03 | all but one | before the rules on recalling and on debt |
| 64 × 2 | 50 ms | 0.23 to 1.51, and 0.67 to 1.44 | 81% and 87% | without the recall and with it, both at once, on a machine that other tests had swamped |

So shares hold only while the drivers and nodes get the CPU to keep their queues filled.

**Tried and removed.** Charging each running task its job's mean length in advance, rather than 5 ms (in ed10bb9).
It was meant for nodes of 32 CPUs, which had 1.25, and gave 1.22. The window was the cure, and with that it made no
difference. **Not built:** ranking jobs by recent, decaying use. It needs no debt, but forgets a long task before the
job's next one starts, and then weights mean nothing.

**Left open.** Tasks that workers submit are shared fairly on each node, but do not count across nodes.

## What it cost a single job (measured)

Nothing that shows through the noise, which was large. The builds ran in turn.

| | Before (4617c16) | After |
|---|---|---|
| `nightly`: seconds, and share of the limit | 23.8, 0.60 | 22.4, 0.61; and 27.7, 0.51 with no run beside it to compare |
| `tasks`, thousands a second | 182, 152, 167, 231 | 194, 117, 170, 229 |
| `latency` p50, µs | 299, 406, 326, 245, 369, 357, 411, 424 | 435, 383, 472, 450, 371, 525, 368, 441 |
| `recursive`, `serving`, `stencil`, `quicksort` at half size, s | 2.1, 1.5, 0.65, 2.8 | 2.2, 1.5, 1.02, 3.7 |

Latency and the last two shapes looked worse, but the later build had other changes too. So it was compared with
itself, with the footprint and the worker's clock switched off. Off and on, `latency` gave 443, 399, 466 and 355,
431, 508; `stencil` 0.91, 0.95, 0.64 and 1.06, 0.75, 0.63; and `quicksort` 3.1, 1.6 and 1.3, 1.5.
