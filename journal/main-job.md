# The main job: each bottleneck in turn

Unless a section says otherwise, figures are from an otherwise idle 32-core AMD EPYC virtual machine, with the
two versions run alternately. `acceptance/cores.py` gave the timelines and the CPU seconds. The final comparison
with the Baseline and with Ray is in [baseline.md](baseline.md).

Several levers were in the Baseline already, because they shape the protocol: no system call for a submission,
templates sent once, chains that advance on the node, the next task waiting at the worker, results written
once, and running again on suspicion. [scheduling.md](scheduling.md) measures two of them by turning them off.

## Where the time went at first

`nightly --fault none` took 22.2 s against a limit of 19.1 s (0.858), and the cores were busy nearly throughout.
So the gap was not idleness but overhead:

| | user | system |
|---|---|---|
| workers, the tasks included | 600.4 s | 19.5 s |
| nodes | 17.0 s | 33.0 s |
| driver | 5.2 s | 4.7 s |

Most of it was the kernel's.

## 1. First touches of shared memory

The job writes about 3 GB into pages that are new, most of it the 200 MB curve on each node, and each worker then
faults on those pages again to read them. Huge pages for shared memory are off on most machines, but
`MADV_COLLAPSE` makes one regardless. It had been tried and had returned errors. It needs the mapping to be
aligned to 2 MiB, and one page of the block to be present.

| One process, milliseconds of CPU for each GB | small pages | huge pages |
|---|---|---|
| fill new pages | 812, 947 | 437, 910 |
| map them in another process | 144, 146 | 5, 5 |
| give them back | 348, 365 | 7, 13 |

Those two runs were on a busy Intel machine, where the hypervisor's own faults hide much of the gain in filling.
With six writers at once, filling was no faster there, and once twice as slow.

| Three runs each | small pages | huge pages |
|---|---|---|
| `broadcast`, seconds | 0.71, 0.62, 0.61 | 0.44, 0.41, 0.44 |
| `nightly --task-ms 0.2`, nodes' system seconds | 12.3, 11.4, 10.6 | 10.3, 8.8, 8.7 |
| the same, share of the limit | 0.47, 0.46, 0.52 | 0.43, 0.51, 0.51 |

The cost is that a store's memory grows in steps of 2 MiB, after its first.

## 2. A wake-up for every outcome

The driver spent 55 µs a task, nearly half of it in the kernel, being woken for outcomes that nobody was waiting
for. The owner now tells a follower when it is the only holder of its leader's output. Such outcomes, and frees
of small copies, gather for up to 20 ms or 16 messages. On `nightly --task-ms 0.2` the driver's system time fell
from 1.3, 1.6 and 1.6 s to 1.1, 0.9 and 0.8 s, in a comparison that turned on the changes of sections 1 to 3 together.

## 3. Breadth first, and siblings apart

A tree reduction made all its leaves before it added any, and then downloaded one side of nearly every sum.
Now a task stands in line with the task that it is the first to wait for, and the inputs of a small fan-in are
made on one node. With small pages in both, `shapes.py tree` went from 3.2, 3.1 and 2.7 s to 2.2, 2.0 and 1.9 s,
and its overhead from 60 to 78 CPU seconds down to 37 to 40. Those two sets are from different runs.

## A wrong guess: letting nodes that are fetching look free

At the start of the job, lanes wait for the big curve while CPUs idle. So we let a node count up to 16 fetching
lanes for each CPU as stalled, as it does blocked ones. That made such a node look *free*, and work piled up on it:

| Seconds | before | fetching looks free | fetching only widens the window |
|---|---|---|---|
| `shuffle` | 1.3, 1.7, 1.4 | 1.9, 2.7, 1.7 | 1.6, 1.7, 1.6 |
| `averaging` | 3.0, 3.3, 2.8 | 3.6, 5.1, 4.8 | 3.0, 3.0, 3.0 |
| `ensemble` | 2.2, 2.5, 2.0 | 2.3, 2.9, 3.0 | 2.3, 2.1, 2.3 |

We first blamed the huge pages, which went in at the same time. The last column is what stayed.

## 4. The tail

With real task lengths the job ended with a few long chains running alone, and after a fault with rebuilds that
began only when the desks asked. Now, when a line is running out, its long chains go first, and what pending
tasks hold is rebuilt as soon as it is lost.

The first try gained nothing. The timeline showed the drop in busy cores sharper, but with two or three stragglers
as long as ever: the owner sent long chains early, and the runner then sorted them to the back of its own queue
by age. The runner now keeps the order in which lanes came.

These are the job with 640 scenarios and 40 ms sleeps in place of its arithmetic, so that they could be run side
by side on a busy machine. They are shares of the limit, for seeds 1, 2 and 3.

| | before | long chains first | and the runner keeps that order |
|---|---|---|---|
| no fault | 0.89, 0.90, 0.89 | 0.91, 0.89, 0.88 | 0.93, 0.94, 0.92 |
| a node killed | 0.84, 0.86, 0.82 | 0.83, 0.87, 0.83 | 0.83, 0.89, 0.87 |

## What is left

- **With 0.2 ms steps** the first 0.7 s is the critical path of making the 200 MB curve and spreading it, while
  only an eighth of the work can run. After that each task still wakes its node once. The node's profile is flat,
  and mostly cache misses and the scheduler. The next thing to try is to let a worker with a full line hold its
  outcomes back for a moment.
- **A lost stress curve** is a 40-step chain that no pending task holds, so it is rebuilt alone when the last
  phase asks for it. Rebuilding held results on idle cores would hide that, but would run calls that may never
  be needed.
- **A stencil** that loses a node runs nearly its whole history again, since each strip's lost past needs its
  neighbours' edges, which have been freed. Keeping small values while recipes retain them would confine that.
