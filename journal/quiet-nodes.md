# What a node costs when it has little to do

**The problem.** The runtime's CPU for each task should not double from 8 to 1,000 nodes. On one 32-core machine it grew
10 times, and now grows 6 times. **The target is still missed.** [fleet](fleet.md) has the table.

With 1,000 nodes on 32 cores, each ends a task every 0.4 s, and runs 177 in all. We counted what it does in between, with 250
nodes on 8 cores and a quarter of the job. Each row is one run and includes those above it. Other work shared the machine,
and the builds had no link-time optimisation.

| | Nodes' µs a task | Of that, the loop | The loop's sleeps a task | Connections a node |
|---|---|---|---|---|
| At first | 1,925 | 1,246 | 19.5 | 54 |
| Sleep between heartbeats (1dbed6d) | 1,209 | 585 | 5.3 | 55 |
| Hubs (a5824e5) | 921 | 520 | 4.9 | 28 |

## Waking

A wake-up cost 60 to 100 µs, and its profile is flat: 30 other nodes' tasks have emptied the caches meanwhile. So only
their number matters. These changes were measured together.

- **A node ticked 20 times a second** if anything was queued or had just happened. Now it does so only if it owns results,
  waits for another node, or has a queue that the clock can change. Other ticks come with a heartbeat.
- **tokio's timers wake twice for most waits,** once only to move the timer down its wheel. The loop has a timerfd.
- **A timer that is put off still wakes its thread at the old time.** A link now replaces it, unless it is busy.
- **Gathering for 20 ms cost a wake-up and gathered nothing.** A node that has lately sent nothing sends at once.
- **`Free` and acknowledgements travelled alone.** A `Free` now waits up to 350 ms for company, and an acknowledgement 400 where it
  was 200. The price is under 512 KiB that a node keeps that much longer for each owner, and 200 ms less slack before a link
  dials again. At 1,000 nodes the driver's threads that take calls used 18 µs a task before, and 20 after.

We did not give every part an exact deadline. A tick still comes at least twice a second, so a wait that `needs_ticks`
forgets is late by that much, and never hangs. The simulator sees that only where a case has a time limit.

## Connections

A new connection cost about 2 ms over both ends, and a node opened one for each of the job's small shared inputs.

| Option | |
|---|---|
| Send them over the owner's link | Not built. One driver would send each node every value, among its control messages. |
| Put them on the trees for large values | Not built. Each value has its own tree, and so its own connection. |
| Each reader picks a neighbour from the roster | Not built. A small job would draw in nodes that it does not use. |
| **The submitter groups its readers by 16, and one of each fetches for the rest** (`core/hubs.rs`) | Chosen. It keeps nothing for each value, and sends no new message. |

The price is one more hop, and that 15 nodes wait up to 4 s for a hub that is slow but answers. It covers only a submitter's own
inputs, not borrowed ones or `get`. No size but 16 was tried. Each bulk connection also cleared a 128 KiB buffer at both ends, which was
a tenth of those threads' profile, and no longer does.

## Elsewhere

Before and after, in turn, with no other tests running but beside builds and simulator sweeps. The noise is greater than any difference.

| | Before | After |
|---|---|---|
| `nightly --scale 0.4`, s | 16.6, 15.1, 10.5 | 15.0, 10.7, 10.5 |
| `broadcast`, s | 1.83, 1.83, 1.30 | 1.35, 1.78, 1.69 |
| `tasks`, thousands a second | 204, 260, 188 | 163, 195, 245 |
| `latency` p50, µs | 170, 326, 339 | 182, 406, 151 |
| `chain`, µs a link | 175, 138, 104 | 144, 146, 141 |

**At 64 nodes the driver got dearer,** from 45 µs a task to 55 and 57, and sleeps four times as often. We guessed that the
timerfd was too exact, and rounded it to a millisecond. That did not help, and the cause is not known.

## What is left

At 1,000 nodes, of 980 µs a task:

| µs | | |
|---|---|---|
| 500 | The loop | Five sleeps. We reckon one for the task's end, one and a half for heartbeats, and the rest for pings, frees and downloads. |
| 370 | Transfers | 38 connections a node. Most bring a value that only that node wants. Some 10 are links dialled again while the driver is [behind](starvation.md). |
| 100 | Heartbeats | Their own thread. |

Eight nodes take 170 µs in all, so doubling leaves about three cold wake-ups a task and nothing else. The task's end and the heartbeats
use those. We left heartbeats and pings alone, since they set how soon a failure is found.

## A bug that this brought out

The new timings failed the simulated case in which every CPU slows down at once, and nothing may run twice. The old code failed it
too, in 6 timings of 200, though in none of the case's own 12. There were two causes. The first node to end two slow tasks was compared with
attempts that had begun before the slowdown, and the first to pass the limit for a stall was judged a tick before the rest passed it.
With both mended (3b5daee) it fails in none of 400.
