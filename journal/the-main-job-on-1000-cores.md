# The main job on 1,000 cores

## The question

Where does the main job's time go on 1,000 real cores, before the work on speed and after it? How much does a silent loss of a twentieth of the machines cost there?
One machine cannot tell, since 32 cores do not keep the owner busy, and no run with stretches has had a core for each of 1,000 nodes.
The smallest cluster for that has 125 machines of 8 cores, one of 8 for the driver, and one of 2 for the head.

## Before

**With 2 ms steps the job takes 7.4 times its limit, and the machines wait for the driver. With 20 ms steps it reaches 0.72 of its limit.**

Each column is one run of 1ee611c8 with default settings, and both answers were right. Times are seconds from the first call.

| | 2 ms steps, 200 scenarios a core | 20 ms steps, 100 scenarios a core |
|---|---|---|
| The fault, on 6 of 125 machines | Killed at 5.5 | Frozen at 27.6 |
| Calls | 5,490,561 | 2,759,809 |
| **Time** | **83.3** | **77.7** |
| **Limit,** and its share of the time | **11.2,** 0.135 | **55.6,** 0.716 |
| Calls a second | 65,900 | 35,500 |
| The last chain was submitted by | 56.8 | 39.5 |
| Chains: half of the machines, 90%, the last | 56.9, 56.9, 57.1 | 62.2, 64.7, 65.8 |
| Desks: the same | 61.6, 61.8, 62.1 | 66.5, 66.9, 67.5 |
| Stress: the same | 81.7, 82.4, 82.9 | 76.2, 76.5, 76.9 |
| A lone call on the idle cluster: typical, slowest 1% | 3.0 ms, 6.4 ms | 2.2 ms, 3.3 ms |
| A chain's call, from ready to started: the same | 0.2 ms, 86 ms | 0.6 ms, 21.7 s |
| A stress call: the same | 8.3 s, 16.3 s | 1.8 s, 6.9 s |
| **The cores' time up to the 90%, in chains, desks and stress** | | |
| Computing | 19.3%, 0, 2.2% | 83.1%, 0, 23.3% |
| Computing again after the fault | 0, 0, 0 | 0.1%, 7.5%, 0 |
| The workers' other work | 2.7%, 4.4%, 0.8% | 2.3%, 0.6%, 1.1% |
| The nodes' loops and other threads | 2.4%, 2.4%, 1.5% | 2.1%, 0.8%, 1.6% |
| Sending: the nodes' transfer threads | 2.2%, 7.8%, 2.5% | 2.0%, 0.5%, 2.4% |
| The kernel and other processes, with the network's tunnels | 2.7%, 10.5%, 5.8% | 2.3%, 1.5%, 5.0% |
| Waiting for a disk | under 0.1% | under 0.1% |
| Taken by the host, and by the recorder | 4.5%, 9.3%, 5.9% | 2.5%, 2.3%, 5.1% |
| Idle, while a call was ready | 22.6%, 0, 77.6% | 2.6%, 0, 59.4% |
| Idle, with no call ready | 43.5%, 65.5%, 3.5% | 3.0%, 86.8%, 1.9% |
| The owner's loop, in cores | 0.91, 0.87, 0.88 | 0.78, 0.54, 0.84 |
| Its links' threads, in cores | 0.69, 0.95, 0.61 | 0.60, 0.54, 0.67 |
| The caller's thread, in cores | 0.82, 0.19, 0.11 | 0.37, 0, 0.44 |
| Why the last were last | They waited for the driver. | The fault: 3,865 calls ran again in the chains' tail. In stress they waited for the driver. |

An earlier run with 2 ms steps took 77.1 s, with the same answer. Its recording was too large to fetch in one piece, and was lost.

- **With 2 ms steps, the caller and the loop bound the chains together.** A call costs the caller 8.8 µs with the recording's wrapper, and the loop 9.8.
- **The stress phase takes 21 s for 0.4 s of work, and 9.4 s for 2.1 s.** A stress call costs the loop about 90 µs, or 75 with 20 ms steps.
- **The desks take 5 s with 2 ms steps.** A borrowed state costs the loop about 20 µs, and the machines send 3.5 GB a second.
- **The frozen machines' results were rebuilt only when the desks asked for them,** 35 s after the fault. That made the tail of 5 s with 20 ms steps.
- The last chains were as long as the others and did not wait, so neither cause of the first table's tail showed.

## A collapse that only real machines showed

fce613fe had all the changes, each of which had gained in the model. With 20 ms steps it took 66.8 s, which is a share of 0.806. **With 2 ms steps it took 82.2 s, and so had gained nothing.** Both answers were right.

For 15 s the driver submitted 130,000 to 165,000 calls a second, and then about 50,000. Its loop took 0.97 cores, and it sent 73 MB a second where it had sent 16. The stress phase had fallen from 21 s to 6.5 s, and the desks no longer showed, but the chains took 74 s in place of 57. A second run had a profiler on the driver, and had not collapsed when it was ended after about 40 s.

[Whole chains were packed onto one node, recalled and packed again](stretches-stay-whole.md). The next question was whether 998677e2 ends that, and whether the fleet's checks still hold through silent losses.

On the next cluster the host took up to 4.6 of the driver's 8 cores, and far fewer during the runs of the old build. So one more cluster had to show what the new build does with a driver that is not disturbed. It had three machines for the driver, and the one that lost least in a short test was used.

## After

**With 2 ms steps the job now takes 4.4 times its limit, and the caller's thread is the bound. With 20 ms steps it reaches 0.79. Both goals are missed.**

Each column is one run of aaa67dbb on that last cluster, and both answers were right. Its machines were slower than the first cluster's: the same calls took 19% and 10% more CPU time. A slower machine raises the limit, and so flatters the share.

| | 2 ms steps, 200 scenarios a core | 20 ms steps, 100 scenarios a core |
|---|---|---|
| The fault, on 6 of 125 machines | Killed at 5.5 | Frozen at 27.6 |
| Calls | 5,490,561 | 2,759,809 |
| **Time** | **59.0** | **77.5** |
| **Limit,** and its share of the time | **13.4,** 0.228 | **61.4,** 0.792 |
| Calls a second | 93,100 | 35,600 |
| The last chain was submitted by | 45.1 | 43.7 |
| Chains: half of the machines, 90%, the last | 45.3, 45.4, 45.5 | 68.0, 68.5, 69.0 |
| Desks: the same | 47.9, 48.1, 48.5 | 68.7, 69.3, 69.9 |
| Stress: the same | 56.4, 57.8, 58.0 | 75.3, 75.4, 76.1 |
| A lone call on the idle cluster: typical, slowest 1% | 2.6 ms, 4.0 ms | 3.4 ms, 6.4 ms |
| A chain's call, from ready to started: the same | 0.2 ms, 223 ms | 0.5 ms, 22.8 s |
| A stress call: the same | 0.7 s, 3.6 s | 1.9 s, 3.0 s |
| **The cores' time up to the 90%, in chains, desks and stress** | | |
| Computing | 28.9%, 0, 5.6% | 86.3%, 0, 44.3% |
| Computing again after the fault | 0, 0.5%, 0 | 0.2%, 1.6%, 0 |
| The workers' other work | 3.0%, 11.5%, 1.6% | 1.9%, 0.3%, 1.5% |
| The nodes' loops and other threads | 1.5%, 2.6%, 1.9% | 1.4%, 0.3%, 1.9% |
| Sending: the nodes' transfer threads | 3.8%, 11.2%, 3.2% | 2.3%, 0.2%, 4.0% |
| The kernel and other processes, with the network's tunnels | 2.5%, 11.8%, 6.0% | 1.9%, 2.6%, 5.8% |
| Waiting for a disk | under 0.1% | under 0.1% |
| Taken by the host, and by the recorder | 2.7%, 5.5%, 4.0% | 2.0%, 1.7%, 3.8% |
| Idle, while a call was ready | 54.0%, 0, 70.1% | 2.6%, 0, 34.0% |
| Idle, with no call ready | 3.6%, 56.7%, 7.6% | 1.2%, 93.2%, 4.8% |
| The owner's loop, in cores | 0.71, 0.77, 0.91 | 0.46, 0.22, 0.93 |
| Its links' threads, in cores | 0.42, 0.75, 0.36 | 0.35, 0.16, 0.44 |
| The caller's thread, in cores | 0.95, 0.52, 0.22 | 0.37, 0, 0.21 |
| Why the last were last | They waited for the caller, and in stress for the loop. | Their machines were 16% slower, and 1,020 calls ran again. In stress they waited for the loop. |

These are all the runs of the two builds that ended. Every one gave the same answer as the checked run with its seed.

| Cluster | Steps | 1ee611c8 | aaa67dbb | Cores that the host took from the driver in the chains |
|---|---|---|---|---|
| The first | 2 ms | 77.1 s, 83.3 s | | 0.3 |
| The first | 20 ms | 77.7 s | | 0.9 |
| The third | 2 ms | 93.8 s | 79.1 s, 64.8 s | About 1.1 for the old build, and 2.6 for the new one's first run |
| The third | 20 ms | 79.9 s | **85.2 s** | 0.5, and 3.2 |
| The last | 2 ms | | 59.0 s | 0.4 |
| The last | 20 ms | | 77.5 s | 1.4 |

**The only pair with 20 ms steps on one cluster has the new build slower.** The host took six times as much from its driver, but no run proves that this was the cause. The shares were 0.716 before, and 0.752 and 0.792 after.

On the third cluster the fleet's checks ran together, while 6 machines were cut off: seven kinds of work for 55 s, 20,000 readers of 400 chains, and 2,000 readers of 200 MB. All were right, with no error or hang. Two million results were lent twice and were right, but that ended a second before the cut. The stores were empty 32 s after their drop, which was as soon as the other jobs had ended.

## What stands in the way

1. **With 2 ms steps, the caller.** Its thread is 95% busy at 8.2 µs a call, with the recording's wrapper, and the goal allows 5 for everything. [Its profile is flat](a-shorter-call.md), and the check of state must stay exact. The loop is next, at 6.1 µs where it took 9.8.
2. **In stress, the loop.** A call costs it 42 µs, where it cost 90. That phase takes 9.5 s for 0.5 s of work, or 6.2 s for 2.4 s. [That profile is flat too](single-calls.md).
3. **With 20 ms steps, the chains alone stay under 0.9.** They compute for 86% of their time. The runtime's work on the machines takes 7.5%, idle cores 3.8%, and the host and the recorder 2.0%.
4. **A few chains wait for most of the job.** In both runs of aaa67dbb with 20 ms steps, the last 25 chains had begun in the first two seconds, and then waited 66 and 73 s. 1ee611c8 had no such chains. The tail was only about 1 s, and the cause is not traced.

## Each change by itself

Each row is three alternating runs of a change and its parent, on one machine with 32 cores. A gain counts if it is larger than the parent's range.

| Change | Figure | Before | After | Does it count? |
|---|---|---|---|---|
| [The beat](a-beat-on-each-link.md) | Thousands of empty tasks a second, on 32 nodes | 111, 113, 102 | 139, 129, 144 | Yes |
| | The driver's other threads on 64 nodes, in µs a call | 20.8, 18.9, 18.6 | 16.5, 16.7, 15.0 | Narrowly |
| | A small job's slowest 1% beside a flood, in ms | 34, 43, 30 | 31, 34, 39 | No change, but that flood may start no beat. |
| [Whole stretches](stretches-stay-whole.md) | The loop on 70 nodes, in µs a step | 26.3, 26.2, 25.9 | 21.4, 23.2, 22.4 | Yes |
| | The caller in that job | 7.4, 6.9, 6.6 | 7.9, 8.3, 7.1 | It is worse, though the runs overlap. |
| [Single calls](single-calls.md) | The loop on 70 nodes, in µs a stress call | 51, 42, 43 | 30, 35, 37 | Not quite |
| The loop's pace | The driver's other threads, in µs a call | 11.1, 10.3, 9.6 | 9.1, 8.8, 8.7 | Not quite. An earlier trial on a crowded host showed no gain, and empty tasks 7% slower. |
| [The shorter call](a-shorter-call.md) | The caller, in µs a call | 10.4, 10.1, 9.1 | 6.2, 6.8, 6.3 | Yes |
| | A lone call's slowest 1%, in µs | 397, 395, 435 | 478, 474, 458 | It is worse, but the whole round's figure is not. |
| [The worker's loop](a-workers-loop.md) | The share with 2 ms steps | 0.838, 0.874, 0.876 | 0.887, 0.886, 0.881 | No, since the host disturbed the first run. |

## The method

It is that of [the first table](where-the-time-goes.md#the-method), with seeds 21 and 22. `--silent` freezes a machine's processes, so its kernel still acknowledges packets. The network is tunnelled through the machines' cores, with a round trip of about 2 ms. The four clusters cost 712 core-hours.
