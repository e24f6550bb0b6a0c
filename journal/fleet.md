# A fleet: 1,000 nodes and 300 drivers

What was shown, what was missed, and what broke on the way. The benchmarks are `acceptance/fleet.py` and
`crates/sim/tests/fleet`. Each figure is one run unless it has a range. Nothing here is extrapolated.

## Missed

| Target | What happened |
|---|---|
| CPU per task does not double from 8 to 1,000 nodes | It grows 6 times, with the job and the cores fixed. See below. |
| An idle node takes at most 20 MB | Only until it works for a driver that stays connected, and again 5 minutes later. See below. |

## On real machines (measured)

Virtual machines of one core, and one of 8 for the driver and the head. Their network is a tunnel that uses
their own cores, and their speeds differ by up to a factor of 2. The build had no link-time optimisation. Every
answer was right, and nothing leaked. Only the row for 2,000 nodes has the cheap handshake.

| The main job, 10 ms steps | Tasks | Seconds | Million an hour | Live nodes declared dead |
|---|---|---|---|---|
| 100 machines and nodes, by the command that gives Ray 5.5 (three runs) | 110,000 | 13.6 | **29.6** (26.4 to 30.0) | not counted |
| 200 machines, 1,000 nodes | 2.2 million | 158 | **50.3** | 0 |
| ...5 lose power and 5 are cut off, 57 s in | | 152 | 52.3 | 0 |
| ...20 ms and 1% loss between the halves | | 154 | 51.6 | 0 |
| 200 machines, 2,000 nodes | | 165 | 48.0 | 0 |

    python fleet.py night --address HOST:PORT --nodes 1000 --scenarios 80000 --largest-mib 32 --seed 1

Placement and failure detection have changed since, so two rows were run again on commit 0461fb3. On 100 machines it was
**28.4** million an hour (27.1 to 29.1). On 200, with 5 losing power and 5 cut off 56 s in, it was **51.8**, in 153 s: exactly
their 50 nodes were declared dead, and 24,464 tasks were rebuilt. The rest of this section is from the earlier build.

- The driver took 63 to 76 µs of CPU a task. The last 20 s of each run, when desks gather states from all
  over the fleet, go at a third of the pace or less.
- The time lost to faults is smaller than the difference between runs, and the run without them was on an
  older build. Within its own run, the pace fell from 18,200 tasks a second to 14,500 for 10 s, and then held at
  17,500. 26,241 tasks were rebuilt. On 40 machines of 5 cores, with one build, a 61 s job took 64 s.
- For the 10 lost machines, `OwnerLostError` came after 4.7 to 6.0 s, and what only they held was freed after
  14.8 to 16.1 s (`fleet.py witness`).
- 200 MiB reached 99 other machines in **2.7** times one transfer (4.3 s against 1.6), and 199 in **4.1** times
  (8.4 s against 2.1). These are medians of three and five, and include summing the value.

One driver, on 5 cores, owned 2 million results. Each was held by three of 1,014 nodes, on 39 machines of 5
cores, and read by one. It took 1.4 GiB, and no node was declared dead (`fleet.py loans`).

| Phase | Seconds | Driver's cores | Its messages a second |
|---|---|---|---|
| create | 33 | 1.12 | 122,000 |
| lend and read | 43 | 1.03 | 200,000 |
| hold | 5 | 0.05 | 264 |
| reclaim | 15 | 0.99 | 276,000 |

### Again for the release, on fewer and larger machines

Machines of 8 cores, and one more for the driver and the head. 200 small ones were not to be had. The job is the same 2.2
million tasks, every answer was right, and nothing leaked.

| | Commit | Seconds | Million an hour | Live nodes declared dead |
|---|---|---|---|---|
| 20 machines, 1,000 nodes; one loses power and one is cut off, 60 s in | 5ffe0d1 | 182 | 43.4 | 0 |
| ...no such loss, but 20 ms and 1% loss between the halves | 5ffe0d1 | 166 | 47.7 | 0 |
| 34 machines, 2,006 nodes | eaa7c02 | 96 | **82.1** | 0 |

- For the two lost machines, `OwnerLostError` came after 4.9 and 5.7 s, and what only they held was freed after 15.2 and 16.0 s.
  The pace fell to a third for one sample of 5 s, and 52,375 tasks were rebuilt.
- 200 MiB reached 19 other machines in 1.55 times one transfer.
- Two million loans among 1,000 nodes took 20 s to create, 66 s to lend and 7 s to reclaim, on 1.1, 0.5 and 0.9 of the driver's
  cores, at 198,000, 133,000 and 577,000 messages a second. **One machine's 50 live nodes were declared dead** on the way,
  and rejoined: see [links](links.md#a-storm-of-dials).

## On one 32-core machine (measured)

On 6cc85fb, one run each: 1,000 nodes reached **0.96** of the limit with 50 killed (verdicts were not counted). They were up in 4.9 s, and idle took 0.45 cores
and 17 MB each. 300 drivers had all of their 30,000 tasks a second. The rest of this section is from earlier commits.

- `bench.py nightly --nodes 1000 --cpus 1 --largest-mib 2 --task-ms 10` reached 0.77 and 0.80 of the limit, with no live
  node declared dead. At first it never finished: see [starvation](starvation.md).
- `tenure up --nodes 1000` took 4.1 s. Idle, a node had 8.6 MB of its own and its fork server 8.5. All of them took
  0.77 cores, and the head 0.28. On one 5-core virtual machine, 500 nodes took 89 s and 30 MB each; why is not known.
- One node had 16.2 MB when fresh, and kept 24.2 after a job, mostly because its fork server had imported NumPy. Now
  one that has had no worker for 30 s is replaced, which leaves 17.7 MB. The next job's first task then takes
  76 ms, as on a fresh node (80 and 95), where it took 17. Not to import NumPy there would cost every worker that
  much. While a driver stays, its last workers keep the node over 20 MB for 5 idle minutes: see below.
- 300 drivers had the 30,000 tasks a second that they offered, and fair shares when backlogged. See
  [many-drivers](many-drivers.md).

### Workers that linger: kept

Nodes of one CPU, three for each row, on a machine that was swamped by other work. Memory is the anonymous pages of
the node and all that it started, each counted once. (`uss` would give 12.7 MB for the first row, since it leaves out
what a fork server shares with a worker.)

| The task imports | 35 s later, with its worker | Next task | Once the worker has gone | Next task |
|---|---|---|---|---|
| nothing | 25 MB | 1.0 to 1.5 ms | 16.3 MB | 73 to 88 ms |
| pandas | 70 MB | 1.0 to 1.2 ms | 16.3 MB | 330 to 450 ms |
| scikit-learn | 134 MB | 1.1 to 1.2 ms | 16.3 MB | 1.3 to 1.9 s |

The node's own process is 7.8 MB in every cell. The rest is interpreters and the job's imports, and to free those is
to pay for them again: a person who pauses in a notebook would wait up to 2 s, and lose whatever tasks had cached.
Even the first row would need its worker retired, and nothing tells us that it holds no such cache. Paging it out needs
swap. We found no way that costs users nothing, so the 5 minutes stay, and so does the miss.

### Slurm

`make test-slurm` runs `deploy/tenure.sbatch` under Slurm 22.05.8, with munge and two `slurmd` on one machine. A job
succeeds, fails, loses a node, loses its head, is cancelled, and runs out of time. Each must end in the right state,
with the driver's exit code and the right answer if it gets that far, and leave no process or file. All six pass.
It tracks processes by parentage: `proctrack/cgroup` and separate machines were not tried. The first trial found three faults.

| What happened | Fix |
|---|---|
| After `scancel` the nodes drained, with the head gone, until Slurm killed them 30 s later. Their spill files stayed. | `--drain-timeout 0`. It now takes 2 s. |
| The driver died of the same signal, and its spill file stayed too. | It gets a temporary folder that the script removes. |
| A job that had lost its head got the right answer, and was reported as failed. | Bash unsets a dead coprocess's id, so the script keeps a copy. |

### CPU per task

![CPU per task against nodes](fleet-cpu.svg)

`fleet.py night --largest-mib 2`, with no faults, before and after the changes in [quiet-nodes](quiet-nodes.md). It counts the
nodes' processes and the driver, and not workers or the head. Each figure is one run of 177,204 tasks, or of 45,369 on 8 nodes.
No other tests ran, but builds and simulator sweeps did.

| Nodes | Nodes' µs, before | after | Driver's µs, before | after | Seconds, before | after |
|---|---|---|---|---|---|---|
| 8, of 4 CPUs | 132 | 128 | 44 | 42 | 27 | 25 |
| 64 | 255 | 237, 261 | 45 | 55, 57 | 65 | 68, 78 |
| 256 | 706 | 435 | 66 | 50 | 71 | 68 |
| 1,000 | 1,582 | 984 | 107 | 87 | 90 | 78 |

So it grew 9.6 times, and now grows 6.3 times. With 50 of the 1,000 killed it was 969 and 84 µs, and exactly those 50 were
declared dead. An earlier build, on four 8-core machines and a fifth for the driver, grew 15 times, from 151 and 43 µs to
2,758 and 242. Here 1,000 nodes run only 177 tasks each. With 2,200 each, on 200 machines, that build took 1,025 and 54.

## In the simulator (simulated)

Real cores and a real head, 64 CPUs a node, and 300 drivers offering 50,000 tasks a second in Zipf shares.
Tasks have no inputs, and messages take 250 µs. Nodes without a driver are shown only the drivers' lines of the
roster, so this says nothing of the memory that a whole roster takes. All that was offered was started.

| Nodes | Task | CPUs busy | Messages a task | Links a runner: mean, most | Median driver's links | Wait, p99 |
|---|---|---|---|---|---|---|
| 2,000 | 50 ms | 2% | 2.1 | 0.16, 2 | 1 | 0.25 ms |
| 10,000 | 50 ms | 0.4% | 2.0 | 0.03, 1 | 1 | 0.25 ms |
| 2,000 | 2 s | 78% | 6.0 | 2.1, 8 | 7 | 13 ms |
| 200 | 200 ms | 78% | 5.9 | 4.9, 11 | 2 | 9 ms |

The head has 4 messages a second for each node, whatever the tasks do, and sends each node each line of the
roster 1.04 to 1.08 times. The rows are of commit 3b87769.
When runners stopped ticking, the third rose to 6.3 messages and failed its test, mostly in recalls. We did not find by which path;
it was not a stale rivalry. A node that jobs share ticks again, which restored it.

The test of fair shares failed at first, with 0.65 on 32 nodes. We lengthened its warm-up to 45 s, and
[the audit](audit.md) put it back and limited a job's debt instead, by a figure that was fitted to two fleets.
[many-drivers](many-drivers.md) has what replaced that. Before it, the last two rows had 5.3 and 5.2 messages a task.

## What broke, and what was done

1. **A source's network filled, and two of its nodes were declared dead.** Hundreds fetched one curve from one
   machine, whose queue dropped 150,000 packets. The tree for popular values removes the cause. Uploads now also
   go in the kernel's lowest band, behind heartbeats; that was not measured by itself.
2. **Every node read from every other, and 355 were declared dead.** Each opened hundreds of connections at
   once, and a second to each source only to ping it. Small copies now come from 8 sources at a time, and a
   download counts as a sign of life. The same run then had no verdicts.
3. **A driver that fell behind made itself more work.** It suspected nodes whose answers lay unread, and rebuilt
   256,364 results, while the nodes kept dialling it again. The run had not ended after 5 minutes. We had a node with
   a backlog wait 6 s to suspect, and a link wait up to 4 s for a peer that has been slow. It took 96 s. The 6 s has
   since been [replaced](starvation.md).
4. **Placement scanned too much:** free CPUs once for each overloaded node, and every kind of task in each poll.
5. **Handshakes used P-384,** which is first in this rustls's list and slow in ring. It was a quarter of the
   driver's profile in 3, where we took it for the ordinary price of TLS. On 30 cores, 1,000 nodes never got going:
   250 or more were declared dead each minute, for 8 minutes. With X25519 the job ends, with no verdicts.
6. **Shares were per node,** so a job got more the more nodes its backlog reached. A driver now tells a contended
   node what it has had elsewhere, as in dmClock. With more jobs than workers every task cost a fork; a job with
   a worker may now get 200 ms ahead, which makes it 0.4 forks for a 50 ms task on 8 nodes, and 0.8 on 32.
7. **Every driver pinged every node it queued on, four times a second.** A contended node is now asked after every
   2 s, so its death may be suspected that much later.

False verdicts for want of CPU are in [starvation](starvation.md). 300 drivers and the head on 5 cores once lost
hundreds of nodes, and that has not been tried again.
