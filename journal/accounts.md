# Accounts, priorities and caps

Behind a research job's tasks of 45 s, a job of weight 1,000 waited 42 s to start. Users chose their own weights, so ten drivers got
ten shares. Beside a batch, the slowest 1% of small requests took 1 s. [How jobs share a cluster](../docs/sharing.md) says what was built.

The figures on real processes come from `acceptance/accounts.py`, built without LTO, on four cores of a 32-core machine that other
work kept busy: two nodes of two pinned cores each, with the head and the drivers on the same four. The first run of `full` and `urgent` had those
cores nearly to itself. In the later ones, marked *loaded*, a test suite competed for them, at a load average of 40 to 60.

## How the kernel is told

Two spinning processes on one core, one at the workers' niceness of 5:

| The other | The first one's share | Notes |
|---|---|---|
| niceness 19 | 95.7% | |
| `SCHED_IDLE` | 98.9% | **Chosen.** The kernel also takes such a CPU for idle when it places a thread that wakes. |
| `cpu.weight` | not measured | Used only by a node that could not leave the idle class. [It was slower](#where-the-batchs-loss-goes). |

An ordinary user gets `EPERM` on leaving the idle class, unless `RLIMIT_NICE` allows its niceness. The node tries that once on a thread
of its own, and the systemd unit sets the limit. Without it, replacing every worker that has yielded would make a batch import again after
each burst. But an idle-class worker runs at full speed on a free CPU. So it is replaced only when its job has to pre-empt another, and a
middle priority yields only once it has been starved for a second.

Only as many workers yield as there are tasks too many. The kernel has just two classes, so lowering every lower priority could not
order three.

A wrong guess: that a node's workers are all in one session. Each environment has its own fork server, and so its own session, and the kernel
shares the CPU between those first. Such a session now gets niceness 19 as a whole. If it also has a task of the higher priority it cannot, and
need not, since the idle class works within it.

## How the head allocates

One partition with strict priorities would take nodes from the batch at each burst of a service, recall its queues, and give them back a few
reports later. That was reasoned, and not built. Instead each priority has its own partition of the whole fleet, and the nodes decide who
runs. That alone would be unfair below, since production might sit on one team's nodes and not on another's. So a lower partition loses what the higher
ones have used at the median of five heartbeats.

A node tells each submitter only of the load that it could not pre-empt. So placement, recalls and the trial of nodes with no head needed no change.

Shares are max-min fair in two steps. The old tolerance of a tenth for each job would let one account be a tenth over while another was a
tenth under, so it is a fortieth while accounts compete.

## Where a cap is enforced

| Option | Why not |
|---|---|
| Allocate no more than the cap. | A job fills any idle node that it has a part of, and borrows others. |
| A budget for each submitter. | A cap of 50 cannot be divided between 100 drivers, and a queued task would use budget and no CPU. |
| A quota for each node, equal to its allocation. | A pinned task, or a retry outside the allocation, would never run. |
| **A quota for each node, which follows its queue.** | Chosen, and the only one built. With no head the quotas cannot move. |

## Figures

| | Goal | Measured |
|---|---|---|
| Production's share of the CPU time on a full fleet, in its first three seconds | 90% by the third | 85%, 99%, 99%. Loaded: 72%, 89%, 86%, and without `CAP_SYS_NICE` 72%, 87%, 93%. |
| Its time, against its time alone | 1.15 | 1.05. Loaded: 0.66 and 1.22, where the time alone was 1.7 to 2.3 times the usual. No other task ran twice. |
| The slowest 1% of bursts of 16 tasks of 3 ms, beside a batch, and idle | 100 ms more | 28 ms and 25. Loaded: 42 and 32, then 44 and 66. |
| What the batch loses beyond the service's CPU time | 5% | 2.5 to 4.1% in four runs. See below. |
| 16 CPUs between six drivers, one driver, and a double share that workers submit, over any 10 s | 4, 4 and 8 | 3.91 to 3.95, 3.92 to 3.96, 7.83 to 7.87 |
| A cap of 6 for four jobs, with a head and then with none | within 10% | 5.92, and 5.90 to 5.91 |
| 2,000 simulated nodes: accounts of 200 drivers, of one, and of ten with a double share | within 10% | 0.997 to 1.007 of their shares |
| The same, with caps of 500 and 50 for 100 drivers, and with no head | within 10% | 0.996 to 1.000, and never above |

Across two environments on one core, production had 96% of the two tasks' CPU time. With no policy, an empty task cost the driver's
node 15.0 to 19.9 µs of CPU, against 15.5 to 21.7 before (five loaded runs each), so a change of under a fifth would not have shown.

The simulated fleet's tasks all come from drivers, and there a starved task takes no longer.

## Where the batch's loss goes

The first two figures were faults of the benchmark. The first, 9.6%, came from the batch's total time, and so counted an uneven last round of its 2 s tasks.
The second compared the workers' CPU time, and gave 16% on quiet cores and 36% on busy ones. It read that time after the service had ended, when the service's
workers had exited, so all their work counted as lost. The benchmark now includes ended children, and says where the rest went.

These are single runs of 15 s, with the head and the drivers on the nodes' four cores, while the machine's other cores were busy.

| How workers yield | The batch's loss | To the nodes | To the head and drivers | Idle | A burst's median and slowest 1%, ms |
|---|---|---|---|---|---|
| **The idle class** | 4.1% | 1.9% | 1.5% | 0.5% | 23 and 31 |
| A control group of the least weight | 6.0% | 1.4% | 1.1% | 3.5% | 30 and 39 |

On an idle cluster a burst took 20 ms, and 26 for the slowest 1%. So the loss is mostly the runtime's own work for tasks of 3 ms.

We had expected the group to win. The likely reason that it lost is that the kernel places a waking thread on a CPU that runs only the idle class, but takes a CPU
that runs a light group for busy. The group's advantage is that leaving it needs no privilege, so it is kept for nodes that lack one.
The test machine's CPU controller is of version 1, so the group was run with `cpu.shares`. The three writes for version 2 have not been run.

## Chains that starved within a job

A queue that seems to be running out puts its longest chains first, and measures each only once. With 60 chains always in flight it always
seems so. A chain that was measured short, such as the rest of one that had been recalled, then waited behind every new one. Now a
task that is still there after one turnover of its queue goes first. Over 45 s the slowest chain took 42 times the median of 1.06 s before, and 1.7 times the median of 1.72 s after. The median rose because no chain
sits out any longer: 1,616 chains ended before, and 1,599 after.

## What the tests found

- A runner compared a queued attempt's rank, which has its job's priority, with a running one's, which did not. Workers were then sent the next
  step of a chain late, 0.82 times a task. `jobs_that_share_nodes_seldom_leave_a_worker_waiting` caught it.
- `tenure-sim run --accounts` gives the random plans' drivers priorities and caps. Of 3,000 seeds, none broke a promise, and 13 had a task wait
  over 5 s beside an idle node. Quota sat on nodes that could not use it, behind another account's long task or for lack of a licence. A submitter
  recalled its task before the head could grant a quota. And a node looked free to a submitter as soon as its lowest attempt had been recalled.
  All three are mended.
- **The oracle changed too.** It has two new exemptions, `Evicted` and `AccountAtCap`, which apply only to plans with accounts. After the first
  sweeps the second was widened in three ways, each for a seed that it had failed: a task counts against the cap while its worker starts or
  loads it, the widest queued attempt is taken from the nodes, and a crashed node holds its quota until its verdict. The first two trust the
  nodes' own reports. No other test was changed or removed.
- **What is left.** After those fixes, and with leases merged, 4 of 3,000 seeds fail. In 1096 a task waits 20 s beside an idle node, which has not been
  diagnosed. In 589 and 1839 the oracle finds no reason for the kill that follows a `GiveUp`. In 265, whose one job has priority 0 and no cap, a sound task
  that has met four faults of nodes gets `NodeCrashedError`. No seed has a wrong value. Few of the plans evict a task: 8 in the first sweep.

A node whose workers submit for several jobs has one window and one figure of load for each runner. If a capped job's tasks wait on a runner,
that looks busy to the others, which still send tasks there but recall none for it.

## A quota that cannot be taken back

**A capped task that waited 29 s under cuts.** The head chose the silent runner to give up its part of the cap, again and again, since that one was most in debt. The runner that was to get the part
had nothing for as long as the cut lasted, while others kept theirs. In the allocator's own test it waited 90 rounds of 100. A runner that has kept too much for 2 s is now left out, and the others take turns
with the rest: it waits 9 rounds, as with no silence. A runner with long tasks is treated alike. We infer that this was the cause on the real machines, and did not repeat that run.
Turns are still 5 to 9 s long where there are more runners than CPUs in the cap.
