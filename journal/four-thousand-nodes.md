# Four thousand nodes on real machines

**The question.** Do 4,000 node processes in three sites, 80 ms apart, give 1,000 jobs their right answers with no false verdict, while machines are destroyed and cut off at peak load
and a submitted job loses its driver's machine? What share of the limit do they reach, how long do a small job's calls wait, and what CPU do the head and the drivers take?

One machine cannot tell. It has no cores for that many nodes under load, and no machine to lose. The [roster's tree](ten-thousand-nodes.md) and [sites](sites.md) have run at this size only in the simulator.
The plan is 48 machines of 8 cores with 84 nodes each, six for the drivers, one for the head and the storage, and two small ones for the submitted job's driver.

## The runs

`acceptance/nights.py --jobs 1000 --task-ms 20 --largest-mib 4`, built without link-time optimisation. Beside it, a small job in each site made ten tiny calls a second.
Each column is one run. The network is tunnelled through the machines' own cores, and their speeds differ by a factor of 2. The limit counts the machines that were lost.

| | 1 | 2 | 3 |
|---|---|---|---|
| Commit | 5dce6cc7 | d498a707, which sweeps no large fleet | d498a707 |
| Nodes, and tasks | 4,032, and 4.8 million | The same | 3,780, and 1.8 million |
| Faults | 3 machines destroyed at 80 s, and 3 cut off from 110 to 150 s | The same, and the submitted job's driver destroyed | A site cut off at 45 s: its drivers for 45 s, and its 1,260 nodes for good |
| Right answers, of 1,000 | 1,000 | 1,000 | 1,000 |
| False verdicts | 0 | 0 | 0 |
| Seconds, and share of the limit | 437, 0.58 | 412, 0.59 | 195, 0.49 |
| The small jobs' slowest 1%, and their slowest call | 1.9 to 3.2 s, 11.2 s | 1.7 s, 5.6 s | 2.1 to 2.7 s, 4.5 s |
| The head's cores, over its busiest 20 s | 1.04 | 1.19 | 1.35 |
| The drivers' cores together, likewise | 25 | 21 | 26, and 33 as they started |
| Connections on a drivers' machine, likewise | 26,300 | 4,600 | 8,000 |

Every small call was right. The small job of the lost site went on among its own nodes during the cut. With no jobs, the head took 0.5 to 0.65 cores.
The submitted job had resumed 29 s after its machine was destroyed, and its 12 answers were right.

## What bounds the share

- While the fleet is full, user code has about 82% of the cores. Each core has ten nodes, which probably also explains the small jobs' waits.
- For the last 50 to 60 s, the largest job is alone on the fleet, which is then up to 80% idle. Its driver's loop takes a whole core. The profile is flat, and its first named functions are
  `Fleet::excess`, `Recalls::plan` and `Scheduler::backlogs`. So we suspect placement's scans of the job's nodes. That was not confirmed or mended.
- In runs 1 and 2, one driver warned once that no node that fits a task answers. Its job ended rightly.

## What went wrong in the trial

The first head refused a folder that others could write to, and said so. In run 1 the submitted job had ended before its machine was struck, and the drivers ran in `/tmp`, so every worker printed a warning.
The machines stood idle for 22 minutes after run 3, which took about 155 of the 410 core-hours. No run was without faults, and `fleet.py night` was not run.

## The next question

**Does any file come out wrong after a freeze of over 25 s, now that the kernel kills a frozen attempt's group? And do node affinity, `max_calls`, `env_vars`, GPUs, named actors and resumed runs hold under faults?**
It needs machines that can be frozen, cut off and lose power: six for nodes, one for the drivers, and one for the head and the storage.

One run of 135 s on ae7105c2 had six freezes of 28 to 38 s, a kill, a cut of 35 s and a power cut. The clients were those of [the earlier trial](actors-and-streams-on-machines.md), with more kinds of writer and a client for the options.
They are in `check/fleet/` on the branch `field-clients-fleet`.

| The writer | Files | Written again | Wrong |
|---|---|---|---|
| The worker | 1,070 | 35 | 0 |
| A subprocess in the worker's group | 2,389 | 83 | 0 |
| A subprocess in its own group | 642 | 27 | **14** |
| A subprocess in its own session | 663 | 37 | **21** |

**A subprocess that leaves its worker's group still spoils files, with no error.** It writes on for seconds after the thaw. The guarantees list that as a limit of a lease.
The table leaves out 1,620 files that nobody waited for. 23 of those were unfinished, and none mixed two attempts. For 16, the record shows that a fault struck the submitter's node before the file was done, which ends the promise.
Six never began, and one was not written again after its ancestor had been given up. Their jobs began within 2 s of a freeze, and other nodes failed within the next lease. So they probably lost their submitters
while they waited for that lease. The record does not name those submitters, so that is not confirmed.
11 nested jobs got `OwnerLostError`, and their files were not read.

The rest was right: 1,257 tasks with an affinity, of which 17 with a hard one were unschedulable, 3,918 with `max_calls=3`, 1,036 pairs with and without `env_vars`, and 1,013 with GPUs, of which none was overbooked.
So were 80,412 actor calls, of which 2,533 failed within 7.3 s, 109 successions under a name, and three nights that were each resumed twice. Two new actors waited 26 s for their first start.
