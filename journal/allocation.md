# Allocating nodes to jobs

**The problem.** In 0.1 a job took a free CPU anywhere, so every job reached every node. Connections, workers and copies of
inputs all grew as jobs times nodes. On real machines, none of 300 jobs on 2,000 nodes ended in 270 s. On loopback, 30 small
jobs on 64 nodes moved 161 GB, against 4 GB on 4 nodes. [How jobs share a cluster](../docs/sharing.md) describes what we built.

## Making the simulator fail

Its fleet tests had passed because their tasks had no inputs and connections were free. `crates/sim/tests/fleet/nights.rs` now
runs the shape of the main job, and charges for handshakes, worker starts and bytes. It reproduces the growth and the slowdown,
but not the total collapse. That also needs the storm of dials, which is [simulated apart](dials.md).

## Two designs

**A: the head allocates.** Jobs report demand. The head computes weighted max-min fair shares, and packs each on few nodes.

**B: each job decides** (d219cdd, removed in e1b692d). It orders the nodes by rendezvous hashing, and grows and shrinks its set as
TCP does its window.

All figures here are simulated, from one seed. The last three columns are for each node.

| Jobs, nodes | Design | Share of the limit | Links | Workers started | MiB moved |
|---|---|---|---|---|---|
| 60, 96 | 0.1 | 0.93 | 107 | 25.7 | 559 |
| | A | 0.95 | 42 | 6.2 | 226 |
| | B | 0.49 | 33 | 7.1 | 225 |
| | B, growing by 15% a step | 0.50 | 60 | 16 | 562 |
| The same, arriving over 10 s | 0.1 | 0.87 | 107 | 63.5 | 969 |
| | A | 0.94 | 49 | 9.5 | 316 |
| | B | 0.48 | 37 | 8.1 | 254 |
| 300, 400 | 0.1 | 0.93 | 457 | 56.5 | 945 |
| | A | 0.96 | 110 | 8.7 | 323 |
| | B | 0.17 | | | |
| 300, 2,000 | 0.1 | 0.67 | 691 | 99 | 383 |
| | A | 0.81 | 98 | 7.8 | 48 |

Under A, jobs got 0.90 to 1.13 of their fair shares. Under B they got 0.01 to 6.6.

**We chose A.** Under B a job learns that a node is idle only by starting a worker there, so it must choose between growing
slowly and paying for many tries. Neither setting was good, though we tuned B for far less time than A. A small part of B
survives, for when there is no head (`policy/headless.rs`).

We did not get figures for B on 2,000 nodes, or for either design on 10,000. Those simulations had not ended after half an hour.

## What we got wrong in A

- **Demand as the number of waiting tasks.** A burst of microsecond tasks then asked for the whole fleet. Weighing each task by
  its run time against a worker's start was the main step in bringing a crowd's forks from 1,761 to 551.
- **A quarter more than a job uses** was too little room to grow. It is now a multiple of the mean.
- **Sampling the backlog before placement** made every job look as if it were waiting. Sending only large changes at once, and
  small ones every 2 s, cut the head's messages from 24.7 to 6.2 a second for each node.
- **One pool of CPUs.** Somebody who had read only the documents broke that within the hour:

  | Case | At first | With a claim for each kind of task, and long tasks counted |
  |---|---|---|
  | A call beside another job's long tasks | 33.7 s | 0.12 s |
  | A task that needs several CPUs | over 35 s | 1 s |
  | Licences in use, beside a job that needs none | 2.2 | 4.7 |

- **Changing a CPU's job is not free.** With six jobs on each node of 8 CPUs, 4.0 to 6.7% of the CPU was idle. We first blamed the
  round trip to the node. But 8 workers were nearly always runnable: in 4 samples of 10, the kernel had woken one behind another.
  So the cure is fewer changes. Three runs each, on real machines:

  | A job gives up a CPU to | Idle | Workers' sleeps a second |
  |---|---|---|
  | any job that is behind and has no CPU | 4.0 to 6.7% | 300 to 370 |
  | only the job that would go next | 3.3 to 4.2% | 210 to 290 |
  | the same, and at once only if it has just arrived (kept) | 2.5 to 3.2% | 130 to 260 |
  | nobody, until its chain ends (one run) | 2.1% | 280 |
  | one job alone, for comparison | 0.1% | 20 to 65 |

## On loopback

| `nights.py` | 0.1 | Now |
|---|---|---|
| `--jobs 30 --scenarios 2000 --nodes 64 --cpus 1`: bytes moved | 161 GB | 11.9 GB |
| `--jobs 100 --scenarios 500 --nodes 128 --cpus 1 --largest-mib 2`: most connections | 20,000 | 3,073, of 5,220 opened in all |

## On real machines

50 machines of 8 cores run the nodes, and 5 more run the drivers. Each night has 3 million tasks of 10 ms. Every answer was right,
and no live node was declared dead. Each figure is one run, and is the share of the limit.

| Nodes, jobs | 0.1 | Target | While we worked | With the handling of sick nodes |
|---|---|---|---|---|
| 50, 1 | 0.94; 0.90 on our machines | 0.94 | 0.875 | |
| 50, 30 | 0.88 | 0.92 | 0.88 | |
| 50, 300 | 0.80 | 0.88 | 0.83, 0.86, 0.82 | 0.83 |
| 50, 30, values of 200 MiB | 0.81; first job in 47 s | 0.88 | | 0.87; first job in 20 s |
| 400, 300 | none ended | 0.8 | 0.84 | |
| 2,000, 30, values of 4 MiB | none ended | 0.8 | 0.785 | 0.74 |
| 2,000, 300, values of 4 MiB | none ended | 0.8 | 0.77, 0.82 | |
| The same, 3 machines lose power half-way | | 0.75 | | 0.74, with 28,000 rebuilds |
| The same, jobs arriving over 30 s | | about the same | 0.75 | |
| 2,000, 300, values of 32 MiB | | 0.65 | 0.73 | |
| 2,000, 300, 6.2 million tasks of 4 ms | | 50,000 a second | | 61,600 a second, start to end |

**The limit is uncertain.** All shares assume 3.88 billion rounds a second, which `nights.py --speed` gave on an earlier set of
machines. On those of the last column it gave 3.47, which would raise that column by 12%. We kept the higher speed, because the
fleet sustained more tasks a second than the lower one allows.

**What is short, and why.**

- With 300 jobs on 50 nodes, tasks have about 92% of the CPU in mid-run. The kernel has 3 to 4%, and 3% is idle between jobs' turns.
- On 2,000 nodes, the loss is in the last 20 s, when the largest job has the fleet to itself. It then runs at 14,000 to 30,000 tasks
  a second, and at 5,000 in its last phase, when its driver uses a whole core and its machine spends more time in the kernel than
  out of it. So we take the limit to be the driver's one thread with 2,000 connections, but we did not profile it there. With 4 ms
  tasks, 3,900 results were rebuilt at that stage with no fault, probably because the driver fell behind.
  Next we would move a driver's sockets to threads of their own, or stop allocating nodes to a job whose driver is saturated.

## What it costs elsewhere

On one machine of 32 cores, alternating with 0.1. Medians, with the range.

| Benchmark | 0.1 | Now |
|---|---|---|
| `tasks`, thousands a second (9 runs) | 328 (270 to 371) | **282** (261 to 303) |
| `tasks --scale 5` (3 runs) | 306 (297 to 314) | 302 (257 to 322) |
| `latency`, µs (3 runs) | 252 (250 to 269) | 265 (255 to 272) |
| `nightly`, share of the limit (3 runs) | 0.91 (0.90 to 1.04) | 0.88 (0.87 to 0.91) |
| `nightly --fault none` (3 runs) | 0.94 (0.89 to 0.98) | 0.97 (0.87 to 0.98) |

A share above 1 shows how noisy that machine is. Before the handling of sick nodes was added, `neighbour` had the same p99, `crowd`
had the same rate with a third fewer workers, and `shares` was as fair, with CPUs busy for 0.977 of the time against 0.994.

After locality, replicas and the cache of small reads were added, a noisier set of runs gave `tasks` 207 (188 to 247) against 284
(215 to 345), `latency` 324 µs against 285, and `nightly` 0.89 against 0.88. The cache then stopped taking long lists, which gave
236 (223 to 274) against 255 (208 to 302), and 306 µs against 292.

A burst of empty tasks is slower, and we have found no single cause. The driver's node thread is the limit. Choosing a node and
counting demand take about a ninth of its time, in a profile on a loaded machine.
