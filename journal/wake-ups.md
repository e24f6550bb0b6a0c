# Fewer wake-ups for each task

Once the check of the caller's state was cheap, an empty task cost about 75 µs of CPU in all, and a lone call woke threads 8 times. The profiles were flat.
Much of the cost was for each *turn* and not for each task: a write, a wake-up, and a pass through the node's loop with cold caches.

The figures are from four cores of a 32-core virtual machine that other work kept busy. They are each thread's CPU time from `/proc`, with the two builds run in turn.
The same build varied by a quarter from minute to minute, so the counts of wake-ups are better evidence than the times. [The figures](figures-before-0.3.md) are from a quiet machine.

## Held outcomes

A worker wrote each outcome to its socket before it began its next task.

| Option | |
|---|---|
| Keep outcomes in the worker for 0.5 ms. | A long next task delays them without limit, and a crash loses them. The node would then blame the wrong task. Not taken. |
| Have a thread of the worker flush them. | That is a wake-up too, and a crash still loses them. Not built. |
| Send all requests through a ring. | A frame may have 2 GiB, so the writer would have to wait for room. Not built. |
| **Leave outcomes in a ring that the node polls.** | Chosen. Anything else, or whatever does not fit, goes by the socket. |

The node opens the ring only while a worker's tasks are short and it has more in line, and reads it once more when the worker has died. The worker uses the socket
half-way through its line, so that the node refills that in time. Each record has the count of frames sent before it, which keeps the two paths in order.

| Two nodes of one CPU, built without LTO | Before | After |
|---|---|---|
| Empty tasks a second | 43,200, 43,400 | 54,700, 55,500 |
| µs a task in the node | 25.7, 25.8 | 15.2, 15.8 |
| In the owner's loop | 17.7, 17.4 | 14.4, 14.2 |
| In the worker | 27.9, 28.5 | 23.6, 23.5 |
| The main job with steps of 0.2 ms, on two nodes of two CPUs: the node's wake-ups for each task | 0.81, 0.79 | 0.50, 0.48 |

With steps of 2 ms the node still woke 0.93 to 1.42 times a task, since a worker had only four steps in line. It now gets 20 ms of its chain instead of 8, and the
ring is polled every 3 ms instead of 1. That gave 0.70 and 0.83, and 0.37 to 0.45 at 0.2 ms.

**The costs.** On a worker that has more to do, a result may be ready up to 4 ms later. The timeline's spans of such tasks are only that exact. Each worker has 128 KiB more shared memory.
A deeper task or a rebuild may wait behind 20 ms of a chain.

The node judged a worker's pace by when its outcomes came, so those that were read together seemed to take no time. It now also uses the worker's own measure.

## A lone call

A worker woke twice for each call. A thread that sleeps in `read` on a Unix socket is also woken when its peer takes what it has written. It now sleeps in `poll`, and wakes once.

The other wake-ups are on the call's path: the driver's loop, the node, the worker, and back. Each of those threads now polls for up to 0.5 ms before it sleeps.

| An optimised build | Sleeping | Polling |
|---|---|---|
| Median, µs | 419, 397 | 82, 86 |
| Slowest 1% | 1,190, 1,204 | 227, 284 |
| CPU for each call, in all threads | 435, 412 | 373, 395 |

The machine was busy, so polling was forced for that run, which had one node where the other had two.

Polling takes a CPU from any task that wants one. So a thread polls only if at most half as many threads are runnable on the machine as it has CPUs, and backs off while its waits are longer.
A node's loop also needs to have at most two tasks in hand. **So a lone call gains nothing from this on a busy machine, in a small container of a busy host, or across a slow network.**
A loop of lone calls on an idle machine keeps four cores busy.

**A wrong guess.** The first version did not yield the CPU while it polled, since a yield can give away a whole time slice. On a quiet 32-core machine its median was 99 µs, but its slowest 1% took 870.
Slow calls came in runs of about 1 ms each. That fits a woken thread being put on its waker's CPU, and waiting there until the polling ends. The loop now yields.
On eight nodes, the calls of 3,000 that took over 0.4 ms fell from 14, 22, 28 and at least 45 to 4, 4, 7 and 12, and the median rose by 10 to 20 µs.
With two nodes yielding gained nothing, and in three noisy runs of `bench.py` the slowest 1% was worse with it: 461 µs against 277.

A reading of the load also lasts 5 ms now instead of 50, so that the end of a burst does not make a hundred calls sleep. That needs an idle machine, and was not timed.

## What is left

On a quiet machine with 8 nodes of 4 CPUs, commit 0cb4632c ran 113,000 empty tasks a second for a goal of 250,000. The main job had 0.88 of its limit for a goal of 0.93,
and 0.48 with steps of 0.2 ms for a goal of 0.60. That was before the longer lines and [the smaller entries](owner-memory.md).

- **The owner's loop** takes about 4.7 µs for an empty task, and the caller's thread about 5, of which a third is the check of its state. Both must be under 4 µs for that goal, so sharding the owner would not be enough. In a profile taken when the loop took 10 µs, accepting an
  outcome was 26%, placing and sending 18%, sockets and decoding 17%, the allocator 10%, submitting 8% and reading 7%. No function had over 6%.
- **mimalloc**, preloaded, seemed to save 8% in the owner and 15% in the node, which is within the noise. It also [keeps freed memory](memory-bounds.md), so it was not taken.
- **New pages** cost a first run of the main job about 100 µs a task on four CPUs, and a second run almost nothing, since the store reuses them. Touching them as a node starts would only move that cost, and make an idle node hold the memory.
- An output of over 64 KiB still takes a round trip to the node for its extent.
