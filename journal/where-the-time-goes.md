# Where the main job's time goes

## The question

At the fleet's size, 2,000 nodes with a core each, how long does the main job take beside its limit, and what do the machines do meanwhile?
One machine cannot tell: 32 cores do not saturate the owner, and no run of one job has had more than 192 real cores.
The smallest cluster that gives each node a core has 250 machines of 8. It starts with 24, which gives a point to compare with earlier runs, and then grows.

## The answer

**At full size the main job takes 497 s, which is 37 times its limit. The machines wait for the owner's one thread.** With steps of 200 ms it takes 1.6 times its limit, and the loss is in the start and the tail.

Each column is one run of 68729a50 with default settings. Every answer was right, and only the killed nodes were declared dead during a run. Times are seconds from the first call.

| | 192 nodes, 2 ms steps | **2,000 nodes, 2 ms steps** | 2,000 nodes, 200 ms steps |
|---|---|---|---|
| Machines, and those killed | 24, and 1 at 5.5 | 250, and 12 at 5.5 | 250, and 12 at 27.6 |
| Calls | 1,059,416 | 10,984,794 | 552,308 |
| **Time** | **24.3** | **497.2** | **98.6** |
| **Limit,** and its share of the time | **13.1,** 0.54 | **13.6,** 0.027 | **63.0,** 0.64 |
| Calls a second | 43,700 | 22,100 | 5,600 |
| Chains: half of the machines, 90%, the last | 20.2, 20.4, 21.3 | 419.3, 420.4, 422.3 | 75.8, 79.7, 91.6 |
| Desks: the same | 21.4, 21.6, 21.7 | 436.2, 436.8, 436.9 | 75.5, 80.1, 91.6 |
| Stress: the same | 23.7, 23.9, 24.0 | 493.5, 494.5, 495.0 | 95.3, 96.5, 98.5 |
| The long tail of chains, and of stress | 0.9, 0.1 | 1.9, 0.5 | 11.9, 2.0 |
| A lone call on the idle cluster: typical, slowest 1% | 1.8 ms, 2.9 ms | 3.5 ms, 6.9 ms | 1.8 ms, 3.4 ms |
| A chain's call, from ready to started: the same | 0.2 ms, 6.4 s | 0.2 ms, 36.7 s | 1.1 ms, 49.4 s |
| A stress call: the same | 0.66 s, 1.7 s | 26.8 s, 49.7 s | 1.4 s, 2.8 s |
| **The cores' time up to the 90%, in chains and in stress** | | | |
| Computing | 61.9%, 24.3% | 3.2%, 0.9% | 76.4%, 49.9% |
| Computing again after the fault | under 0.1% | under 0.1% | 0.2%, 0 |
| The workers' other work | 8.2%, 6.5% | 0.7%, 0.4% | 0.4%, 0.3% |
| The nodes' loops and other threads | 4.2%, 6.7% | 0.9%, 1.0% | 0.6%, 0.7% |
| Sending: the nodes' transfer threads | 6.2%, 11.3% | 0.3%, 1.7% | 1.3%, 1.2% |
| The kernel and other processes, with the network's tunnels | 4.3%, 11.9% | 2.0%, 5.1% | 2.2%, 3.3% |
| Waiting for a disk | under 0.1% | under 0.1% | under 0.1% |
| Taken by the host, and by the recorder | 2.2%, 5.4% | 3.0%, 5.1% | 3.0%, 3.7% |
| **Idle, while a call was ready** | 12.7%, 29.1% | **89.4%, 82.9%** | 4.1%, 8.8% |
| Idle, with no call ready | 0.4%, 4.6% | 0.4%, 2.8% | 11.6%, 32.1% |
| The owner's loop, in cores | 0.95, 0.93 | 0.89, 0.94 | 0.75, 0.77 |
| The caller's thread, in cores | 0.48, 0.15 | 0.28, 0.09 | 0.07, 0.04 |
| The last tenth of the machines in chains: CPU for a round, and work, against the median | 1.02, 0.95 | 1.01, 0.98 | 1.03, 0.98 |
| Why the last were last | A fault: 476 calls ran again in the tail. | They waited for the owner to send their last chain. | Long chains ran last. In stress they had more work: one long call. |

At full size the desks add 14.5 s after the chains. The cores are then 79% idle, the owner's loop takes 0.88 cores, and the machines send 2 GB a second together. In the other runs the desks end within 0.4 s of the chains.

## What stands in the way

1. **The owner's loop.** At full size a call of a chain costs it 35 µs, against 19 µs on 192 nodes. A stress call costs it 135 µs, and a state that a desk borrows 32 µs.
   Twice the limit needs 400,000 calls a second, or 2.5 µs a call. Its profile is flat. In two samples of 8 s, the largest groups were allocating and copying (16 to 18% of the thread), the kernel (10 to 13%), the table of results (6%), searches of lists of copies (6 to 7%), and placement (5 to 6%).
   So the index of busy nodes would not be enough. A typical step starts 0.2 ms after the one before it, so chains already run ahead on their nodes. The owner needs one entry and one message for a stretch of a chain.
2. **The caller's thread.** It took about 11 µs a call, with the recording's wrapper. That alone is 120 s, or nine times the limit. It was held back by the cap of a million pending calls, and so did not bound this run.
3. **A step that needs a large input goes to the back.** With 200 ms steps, 13 of the last 25 chains began in the first 11 s, and then waited about 56 s at one step. In all 13 that step read the curve of 200 MB. Their other steps did not wait.
   The likely cause is that a step whose input was still on its way was queued again behind all later chains. That is not confirmed in the code.
4. **Long chains do not go first.** Six more of those 25 began only at 66 to 68 s, with 12 to 15 s of work. The owner had had every chain since 8 s.
5. **The start.** With 200 ms steps, the machines sent 67 GB in the first 9 s, and 187, 1,074 and 1,513 cores computed in its three thirds. That costs about 5 s.
6. **The loop is busy even with few calls.** It took 0.75 cores for 6,700 calls a second on 2,000 nodes. That run has no profile.

One false warning appeared in the first minute at full size: a task "is waiting, because no node that fits it answers", while 1,904 nodes were alive. The [earlier trial](four-thousand-nodes.md) saw that too.

## The method

`acceptance/anatomy` has the recorder, the driver and the report. The seeds were 12, 13 and 14, and the last run had a twentieth of the scenarios. Each machine had 8 cores of an AMD EPYC, and ran 8 nodes with one CPU and a store of 1.5 GiB. The driver had a machine of 8 cores, and the head one of 2.

- **The limit** is the CPU time that the calls took in that run, each counted once, spread over the cores that were alive. The longest chain would be the limit if it were longer, and it was 0.5, 0.9 and 42.3 s. The limit allows nothing for sending.
- Each call logs its start, its length and its CPU time in its worker's private memory. A recorder on each machine reads those logs, and the kernel's counters, four times a second. No call was missed.
- A call is **ready** once it has been submitted and the step before it has ended. Its curve may still have to travel. An idle core counts as "while a call was ready" as long as there are that many ready calls.
- The expected answer is in closed form. It agreed with `risk.reference` on three small nights.

## What these runs do not show

- The network is tunnelled through the machines' own cores, with a round trip of about 2 ms. Eight nodes share a machine, and the bytes sent suggest that the largest curve crossed the network about once for each machine. A fleet of 2,000 machines would send eight times that.
- **The host took 1.7 of the driver's 8 cores** during the chains at full size, and 0.2 in the small run. That may be part of the loop's higher cost.
- No desk crashed, since that needs a shared folder. The kill came at half of the nominal time, which at full size was very early in the run. Killed nodes closed their connections, so no loss was silent.
- A first small run took 28.0 s for a limit of 12.9. Its kill ended only some of a machine's nodes, so the recorder was mended and the run repeated. That is also the spread to expect between runs.

The cluster was held for 19 minutes, 13 of them at full size, and cost 546 core-hours.
