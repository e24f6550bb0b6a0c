# Spare copies of costly results: built, measured, and taken out

**The problem.** The main job takes about 15.3 s with no fault and 17.2 s when one node of eight is killed half-way.
About half of the difference is the lost cores. We took the rest to be rebuilding: the node dies with the ends of all
the chains that it has finished, an eighth of half the job, and each is run again from its start. Nine in ten of
those values are 8 KiB or less, and have 50 ms of work behind them.

**What was built** (commit 02a092d). The owner summed the work behind each result. If somebody had a handle on it, and
that work was 50 times what a copy costs, then after 250 ms the next node in the ring was asked to cache a copy. No
work paid for more than one copy, so by our estimate the cost could not pass 2%. We expected to gain 5%.

Seconds for `bench.py nightly` on a quiet 32-core Intel virtual machine, the two builds in turn. The build without
spares was also a few small fixes older.

| | Without | With |
|---|---|---|
| A node killed | 17.5, 16.7, 16.9, 17.6 | 16.9, 17.4, 16.3, 17.0 |
| No fault | 15.5, 15.2 | 15.7, 15.6 |
| A node killed, while another program used 8 cores | 19.9, 20.2, 20.1 | 20.6, 21.1, and 16.1 once that program had ended |

**Why it went.** It gained 2% with a kill, which is inside the noise, and lost as much with none. A real night loses
far less than an eighth of its machines, so it would pay the cost and seldom collect. It also made it depend on a
task's speed whether a test of rebuilding rebuilds anything.

**What might change that.** A spare is a download of its own, with a thread's wake-up at each end, and we did not
measure whether it really costs the 150 µs that we assumed. Spares sent in batches would cost less. So would making
them only after a job has lost its first node.

Second copies came back for another purpose, which is to bound the replay of costly chains: see [replicas](replicas.md).
