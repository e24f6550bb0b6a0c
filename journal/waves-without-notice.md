# Lost machines without notice, and the goals beside them

Each figure is the median of three runs on a quiet machine of 32 cores, with the range in brackets. Tasks sleep. The six cases of `churn.py` and `many_jobs.py` ran side by side, on about a third of the cores.

| | Before | After | Goal |
|---|---|---|---|
| The main job on 60 nodes, 20% lost each minute in silence, against a calm run | 1.04 | 1.04 | 1.15 |
| The shuffle, the same | 2.55 (65.8 to 66.0 s) | **2.55** (60.9 to 66.0 s) | 1.5 |
| The shuffle, with nodes killed | 1.57 (37.0 to 42.0 s) | 1.55 (39.8 to 40.4 s) | |
| [A small job's](small-jobs.md) slowest 1% beside a full fleet | 5.3 s (5.3 to 12.4) | 0.10 s (0.06 to 0.29) | 0.25 s |
| The same while a node is silent | It ran out of time. | 0.07 s (0.07 to 0.69), and the slowest request 1.5 s (1.4 to 1.8) | 1.5 s |
| A nested call in the first chains, 50 deep | 11 ms (10 to 15) | **12 ms** (10 to 12) | 4 ms |
| 1,000 nodes on one machine, share of the limit with independent tasks of 200 ms | 0.97 | 0.97 | 0.9 |
| The same with chains | 0.76 | **0.76** | 0.9 |

So only the small job gained. The main job and the independent tasks met their goals already, on a machine that is not overloaded.

## One rule for replicas

There were three conditions for a replica, with two budgets: a long replay, a small held value, and a value that had aged while nodes were being lost. They are now the terms of [one function](../docs/design/extra-copies.md#replicas).
It also counts a value's readers, and gives a spot node a risk before any loss. The code is no shorter.

Restart points stay apart. They need every value of one cut of the graph, and the timing of the owner's link. [A rule for single values cannot give that](lost-machines.md#a-coupled-job-that-loses-most-of-its-nodes).

**The guess was that the shuffle waited for rebuilds, and it was wrong.** One pair of runs on four busy cores went from 77 s to 56 s, and the quiet runs above showed that to be noise.
A second change had a job that was losing nodes rebuild after 1.2 s of silence, and not 3.5 s. It is in the figures above. It gained nothing there, and a single loss turned it on for ten minutes, so it was taken out again.

## What bounds the shuffle

Every task of a round needs every task of the last, and a task takes 2 s. After a silent loss, the round ends no sooner than 1.2 s to suspect the node and 2 s to run its task again. The next round then needs until 5.2 s.
But the next loss comes after 5 s. So every round is hit, each takes one whole gap, and twelve take at least 60 s. The runs lost 12 or 13 nodes, and repeated under 1% of their work.

No copy changes that. Suspecting a node within about 0.8 s would let two rounds fit in each gap, for about 1.4 times the calm run. So would running each task twice. Neither was tried.
The first would have a busy node suspected far more often, so it should apply only while a job is losing nodes.

## Reading `/proc`

A node read every process of its machine every 2 s while a long task slept. It now follows its workers' children, and asks only for the group of each process that its own ancestors may have adopted.
With 1,000 nodes that cut the whole run's CPU from 1,268 s to 1,111 s, and four cold waves of 2 s tasks from 14.1 s to 12.9 s. Tasks of 200 ms never caused the reading.
The run that did not finish with 600 nodes had six cores. It was not repeated. Why chains reach only 0.76 was not traced, and it was measured before [stretches](../docs/design/stretches.md).

## Nested chains

Each level needs a new worker, and the four nodes of that case have one CPU each. On a busy machine a worker used 38 ms of CPU before its task could submit the next:

| Part | ms |
|---|---|
| The fork | 4 |
| Joining the node and taking the job's settings | 10 |
| Loading and checking its first task | 13 |
| Its first `remote` | 10 |

A single chain showed no pause of the limit on workers, and five chains showed a few of 0.3 s. Starting workers ahead would hide only the first two rows, so it was not built. The goal needs most of this work done once for a job, before the fork.
