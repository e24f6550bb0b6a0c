# Scheduling: owners push, or nodes pull

**The problem.** Somebody must decide which node gets the next task, and how much work waits there. Too little,
and a CPU idles for a round trip between tasks. Too much, and work sits behind a long task while another CPU is
free. Both designs were built and run in one binary. The loser, the switches and `acceptance/rivals.py`, which
ran the comparison, are in commit 8398921.

## The two designs

- **Push** (kept, `placement/`). An owner's node sends tasks within a window on each runner, sized from how long
  that kind of task has taken. When a CPU is free elsewhere, it recalls queued work.
- **Pull** (`runner/pull.rs` in that commit). An owner's node announces a backlog. Each runner asks for enough to
  fill its idle CPUs, and 4 ms of work more, from its own queue and timings. Nothing is pushed but one probe to a
  node that has nothing of the owner's, and nothing is recalled.

Pull was given every help that we could think of. Its asks stand until they are changed, so a task that becomes
ready waits for no round trip. A runner that finishes nothing for 40 ms hands back its queue. It keeps followers,
lines and the choice of node by inputs.

## The numbers

8 nodes of 4 CPUs on a quiet machine of 32 cores, the two designs in turn, with three seeds. Every run is given,
in order, and every answer was right. Only `nightly` had a node killed. The ratio is of the medians.

| | Push | Pull | Pull / push |
|---|---|---|---|
| `tasks`, thousands a second | 229, 268, 248 | 293, 198, 261 | 1.05 |
| `latency` p50, µs | 273, 286, 257 | 257, 281, 275 | 1.01 |
| `latency` p99, µs | 464, 491, 440 | 439, 493, 443 | 0.95 |
| `chain`, µs a link | 138, 126, 137 | 132, 154, 142 | 1.04 |
| `nightly` at half scale, share of limit | 0.88, 0.85, 0.88 | 0.88, 0.80, 0.89 | 1.01 |
| `shuffle`, s | 2.29, 1.37, 1.35 | 1.32, 1.37, 1.42 | 1.00 |
| `tree`, s | 2.86, 2.13, 2.15 | 2.05, 2.12, 2.01 | 0.95 |
| `stencil`, s | 0.92, 0.89, 0.90 | 0.80, 0.82, 0.79 | 0.89 |
| `wavefront`, s | 1.85, 1.67, 1.58 | 1.69, 1.77, 1.68 | 1.01 |
| `averaging`, s | 2.88, 2.69, 2.64 | 2.75, 2.70, 2.72 | 1.01 |
| `quicksort`, s | 1.64, 1.58, 1.53 | 1.69, 1.64, 1.52 | 1.04 |
| `recursive`, s | 2.53, 2.29, 2.37 | 2.46, 2.55, 2.35 | 1.04 |
| `ensemble`, s | 1.83, 1.71, 1.75 | 1.73, 1.75, 1.72 | 0.99 |
| `search`, s | 5.31, 4.49, 4.60 | 4.61, 4.69, 5.06 | 1.02 |
| `pipeline`, s | 1.50, 1.52, 1.60 | 1.44, 1.53, 1.42 | 0.95 |
| `harvest`, s | 3.32, 3.08, 3.20 | 3.04, 3.03, 3.02 | 0.95 |
| `serving`, s | 2.42, 2.30, 2.31 | 2.40, 2.33, 2.28 | 1.01 |
| `mixed`, s | 3.02, 3.01, 3.00 | 3.07, 3.12, 3.06 | 1.02 |
| `groupby`, s | 1.11, 1.09, 1.06 | 1.14, 1.14, 1.11 | 1.04 |
| `growth`, µs a task among 10,000 | 2.58, 3.01, 3.10 | 2.57, 3.73, 3.41 | 1.13 |

Over the fourteen shapes, the geometric mean of the ratios is 0.99. The ranges overlap except on five: pull is
11% faster on `stencil` and 5% on `harvest` and `tree`, and 2% slower on `mixed` and 4% on `groupby`.
Those runs were before push learnt to keep siblings together and to gather
messages. These, on the same kind of machine, were after. The jobs are smaller, so their ends weigh more.

| | Push | Pull | Push, no followers | Push, no lines |
|---|---|---|---|---|
| `nightly`, 2 ms, an eighth of the size: share of limit | 0.58, 0.75, 0.70 | 0.80, 0.71, 0.72 | 0.68, 0.69, 0.61 | 0.66, 0.63, 0.70 |
| `nightly`, 0.2 ms, half the size | 0.40, 0.44, 0.50 | 0.45, 0.45, 0.46 | 0.25, 0.35, 0.40 | 0.33, 0.39, 0.38 |
| `tasks`, thousands a second | 233, 265, 250 | 202, 246, 265 | 190, 244, 260 | 127, 124, 130 |
| `chain`, µs a link | 178, 146, 140 | 176, 142, 118 | 444, 411, 392 | 321, 249, 253 |
| `latency` p50, µs | 302, 266, 256 | 305, 286, 245 | 292, 292, 259 | 319, 285, 283 |
| `neighbour` p50, ms | 7.5, 7.2, 7.0 | 5.8, 7.4, 6.7 | | |
| `neighbour` p99, ms | 69, 72, 75 | 24, 25, 29 | | |

The host was busier during the first run of each. On 2 nodes of a loaded machine, `neighbour`'s p99 was 45, 25 and
21 ms with push, and 17, 21 and 25 ms with pull.

## What followers and lines are worth

- **Followers** (a chain advances on its node, with no word from the owner) make a link 2.8 times as fast, and
  take the job of 0.2 ms steps from 0.35 of its limit to 0.44.
- **Lines** (the next task is already at the worker) double the rate of empty tasks, make a link 1.7 times as
  fast, and take that job from 0.38 to 0.44.
- With 2 ms steps, what either gains is within the noise of these short runs.

## The choice

On throughput it is a tie, and push stays. Pull's one large gain is the slowest of a neighbour's calls, of which
the p99 is about the third worst. The tie is no accident: once asks stand, a pull is a window that the
runner sizes, and both designs keep the same 4 ms of work at each CPU. What makes the difference is how little
each task costs once it is there.

The tie is broken by what each costs as the cluster grows, which comes from reading the code, and was not
measured. Pull tells every node of a backlog, however small, and a runner tells every announced owner whenever a
CPU falls idle. With nested tasks, that is every node to every node. Push speaks only to the nodes that it uses.
Push also sees all its attempts in one place, which is how it notices a slow node.

**Left open.** Why pull is faster on `stencil`, and on `neighbour`'s p99. Neither was profiled, and push may be
able to have both. Neither design was compared under `tail`, on shapes with a fault, or over a real network.
