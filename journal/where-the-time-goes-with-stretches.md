# Where the main job's time goes, with stretches

## The question

[The first table](where-the-time-goes.md) found the cores idle behind the owner's loop. A stretch of a chain is now one entry and one message.
What bounds the job now, and are issue 87's two goals on real cores met? One machine cannot tell, since 32 cores do not keep the owner busy.
The goals name 192 cores and about 1,000, so the cluster starts with 24 machines of 8 cores, and grows to 125 only if that run works.
The budget allows one more run on 2,000 cores, which is kept for the last commit of the round.

## The answer

**On 192 cores the job is a quarter faster than before, and the owner's loop no longer bounds it. It still takes twice its limit, so the goal of 0.88 is missed.**
The hosts were very busy, and took up to 3.5 of the driver's 8 cores. 68729a50 took 24 s in the first table and 37 to 45 s here, so compare only within this page.
For that reason the cluster did not grow. **There is no run of this design on 1,000 or 2,000 cores.**

The two builds took turns on the same 24 machines, with seed 12, 2 ms steps, 1,059,416 calls and no fault. All six runs gave the answer that was checked in the run below.

| Three runs each | 68729a50 | 2cf83b4a |
|---|---|---|
| Time, in seconds | 39.1, 45.3, 37.0 | 29.1, 31.4, 29.5 |
| The owner's loop, in µs a call | 33, 33, 32 | 15, 14, 16 |
| The threads of its links, in µs a call | none | 11, 11, 10 |
| The caller's thread, with the recording's wrapper, in µs a call | 14, 14, 14 | 11, 11, 11 |
| A million calls were submitted by, in seconds | 20, 25, 20 | 11, 13, 11 |
| A lone call, typical, in ms | 5.3, 2.3, 3.5 | 3.5, 8.8, 6.9 |
| CPU seconds that the host took from the driver | 69, 140, 42 | 47, 76, 29 |

So the loop's cost has halved, but most of that has moved to the links' threads: together they take 25 µs, against 33. **A lone call may have become slower.** That is within the noise here, and is not traced.

One more run of 2cf83b4a had one machine killed at 5.5 s. It took **30.6 s against a limit of 15.8 s**, which is a share of 0.52. The limit is counted as in the first table.

| | Chains | Desks | Stress |
|---|---|---|---|
| Half of the machines had finished, 90%, and the last, in seconds | 24.8, 24.9, 26.6 | 26.6, 26.8, 26.8 | 30.2, 30.3, 30.4 |
| From ready to started: typical, slowest 1% | 0.3 ms, 9.1 s | | 1.4 s, 2.7 s |
| Computing | 61.4% | 0.3% | 17.8% |
| The workers' other work | 6.7% | 3.8% | 3.9% |
| The nodes' loops and other threads | 4.1% | 1.1% | 4.3% |
| Sending | 5.7% | 2.7% | 5.3% |
| The kernel and other processes | 2.5% | 3.3% | 5.7% |
| Waiting for a disk | under 0.1% | under 0.1% | under 0.1% |
| Taken by the host, and by the recorder | 8.5% | 8.7% | 15.6% |
| Idle while a call was ready | 11.0% | 0 | 44.8% |
| Idle with no call ready | 0.1% | 79.8% | 2.4% |
| The owner's loop and its links, in cores | 0.49, 0.32 | 0.21, 0.16 | 0.64, 0.52 |

The last machines in the chains were last because of the fault: 407 calls ran again in that tail of 1.7 s. In the stress phase they were as fast as the others, had as much work, and had waited as long.
A lone call on the idle cluster took 4.0 ms, and the slowest 1% took 20 ms.

`on_machines.py` then ran twice on the 184 cores that were left. One run was right, with a share of 0.59. **The other printed nothing before its limit of 80 s ended it.** The good run took 67 s with its reference, so it was probably only slow, but that is not proved.

## What stands in the way

1. **The stress phase takes 3.5 s for 0.6 s of work.** Its calls have no chain, so each is placed and fetched singly. With the desks and the fault's tail, it costs about 5 s of the 15 that are over the limit.
2. **In the chains, the runtime's own work on the machines takes 19% of the cores.** That alone keeps the share under 0.81. Each step still costs its node a slot and a write to the store.
3. **The cores are idle beside a ready call for 11% of the chains' time,** though the loop is half idle. That is not traced. The host took 44% of the driver's machine, which delays every refill.
4. **At full size the driver would still be the bound.** At 11 µs a call in the caller and 15 in the loop, 11 million calls need about 165 s on such a host. That is an estimate, and twice the limit is 27 s.

The cluster was held for 13 minutes, and cost 43 core-hours.
