# Replicas: bounding how far back a rebuild goes

**The problem.** A state in the middle of a chain was freed as soon as the next step had run. So when a node died, each of its
chains was replayed from the start, one step after another, however many cores were idle. In `shapes.py late`, 32 chains of
50 steps of 200 ms lose one node of eight when 80% of the steps have run. That took 18.5 s for a limit of 10.3.

[Spares](spares.md) could not have helped. They copied only values that a handle held, which are the ends of chains, and they
were judged on chains of 50 ms, where there is little to lose.

## The design

- **When** (`policy/replication.rs`). Each value has a replay time: its task's own, plus the longest of its inputs'. It is
  replicated when that passes 300 ms plus 200 times the estimated cost of a copy, and the count starts again. A budget keeps all
  of an owner's replicas within 2% of its tasks' time, by the same estimate.
- **Where.** On the next node of the job's allocation that is on another machine. A job needs one more connection for each node.
- **For how long** (`owner/replicas.rs`). Until no rebuild could read it. Each result counts the tasks that name it and might
  run again, and a new replica lowers those counts back to the replicas before it. That costs constant time for each input.
- **In what** (`store/archive.rs`). Once nothing holds it, a copy is the first to go when memory is short, and moves to disk after
  3 s. In a running chain of short steps it is freed before that, and never reaches the disk.

## The numbers

8 nodes of 4 CPUs on one shared machine, so the times are only indications. Steps sleep. The first three rows are medians of
three runs, and the rest are single runs. Steps repeated are those that finished twice.

| States | Fault | Seconds before | After | Of the limit | Steps repeated before | After |
|---|---|---|---|---|---|---|
| 256 KiB | none | 10.15 | 10.05 | 1.01 | 0 | 0 |
| 256 KiB | killed | 18.49 | 12.06 | 1.17 | 160 | 0 |
| 256 KiB | paused | 19.69 | 12.06 | 1.17 | 160 | 0 |
| 256 KiB, 51 steps | killed | 18.96 | 12.52 | 1.19 | 162 | 4 |
| 1 MiB | none | 10.14 | 10.10 | 1.01 | 0 | 0 |
| 1 MiB | killed | 18.54 | 12.12 | 1.18 | 160 | 4 |
| 4 MiB | none | 10.22 | 10.39 | 1.04 | 0 | 0 |
| 4 MiB | killed | 18.66 | 12.26 | 1.19 | 160 | 16 |

With 50 steps the fault happens to strike just after a replica, and with 51 it strikes a step later. What is left above the limit
is not replay: 32 chains now share 28 CPUs, and four of them wait until others have finished.

With no fault the runtime used 0.2, 1.5 and 1.9 s more CPU at the three sizes, beside 320 s of steps. That is 0.6% at most.
It sent 193, 514 and 1,028 MiB more.

**The main job**, with 1,000 scenarios and steps that sleep, in MiB sent for three seeds:

| Steps | Before | After | What the rule gives for the planned step times |
|---|---|---|---|
| 2 ms | 340, 358, 346 | 367, 348, 360 | no replica |
| 10 ms | 376, 366, 340 | 339, 398, 354 | 298 replicas, of 4.8 MiB in all |

Placement varies by more than that from run to run. Real steps overrun their plan, so there are somewhat more replicas.

The fleet simulator is exact. With 10 ms steps, for each node:

| Night | Connections before | After | MiB moved before | After |
|---|---|---|---|---|
| 60 jobs on 96 nodes | 42.7 | 42.6 | 225.9 | 226.3 |
| The same, arriving one by one | 48.8 | 49.7 | 311.1 | 321.9 |
| 48 jobs on 8 nodes | 19.4 | 24.9 | 430.5 | 429.4 |

In the last, a job with one node must put its replicas on a node outside its allocation, and its driver connects to that too.

## What failed

The first version (commit 85651e8) held a value while its replica was on its way, and left the original as an ordinary
copy until it moved to disk. The simulator's existing cases and seeds found these faults.

| What happened | Why | Now |
|---|---|---|
| A value that nobody wanted was rebuilt. | The replica's hold made a read that had been given up look alive. | Nothing is held. The original is archived, which keeps it for the download. |
| A job with one slow disk took 7.3 s, for a limit of 6.5. | Originals that nothing held pushed other values to that disk. | They are dropped first. |
| 6 seeds of 2,000 left copies on disk for an hour. | A silent driver's loans kept replicas as a recipe does. | Only a task that might run again keeps one. |
| A job with one slow link took 6.55 s, and 6.10 without replicas. | The rebuild that should avoid the slow node read an archived state from it. | A hedge frees those that it means to make again. 6.10 s. |

## Considered, and not built

- **Cutting the lineage**, which fetches a value to its owner, needs no new message. But every state would go through the driver's
  link and disk, and a value whose recipe has gone has only one copy.
- **Keeping only the replica**, and freeing the original. In a stencil the dead node's strips need their neighbours' old strips, and
  it had some of those replicas. That is now a planted bug.
- **Dividing a value's work among its readers**, as spares did, bounds the cost with no budget. But in a chain whose every state has
  a second reader, the sum never passes two steps, so a chain of short steps would never be replicated.

## What is short

- A replica that is lost is not made again. A running chain soon has a newer one, but a finished chain does not.
- An input that more than 16 tasks read adds nothing to their replay time. So rounds of broadcast and gather that are each shorter
  than 0.3 s are still replayed from the start.
- The cost of a copy is a constant, 200 µs and 1 ns a byte, and is not measured on the network in use. Each busy core may send 5 MB a second.
- A finished chain whose end is held leaves two copies of one earlier state on disk, if it ran for long enough to have a replica.
- None of this was measured on real machines.
