# What a call costs its owner on 2,000 nodes

## The problem

[At full size](where-the-time-goes.md) a stress call cost the owner's loop 135 µs, a borrowed state 32 µs, and 6,700 calls a second took 0.75 cores.
The goal was a cost on 2,000 nodes of at most twice that on 20. [Stretches](../docs/design/stretches.md) deal with the steps of chains, and this page with the rest.

## Measuring it on one machine

`crates/sim/tests/fleet/one_job.rs` runs the main job on real cores in simulated time. It logs the driver's turns, and replays them alone on a copy of its core.
So it times the core, with no sockets. On b8741519 it gave 22, 12 and 121 µs for a step, a borrowed state and a stress call on 2,000 nodes, where real machines gave 35, 32 and 135. On 20 nodes it gave 14, 5.6 and 29.

## The result

**The goal is met for stress calls and borrowed states, and missed for the steps of chains.** These are µs of the core's CPU, as medians of three alternating runs on a quiet machine. Both builds have stretches: f8e19a47, and then ae3343a0.

| Case | Nodes | A step | A borrowed state | A stress call |
|---|---|---|---|---|
| 200,000 calls | 20 | 2.1, then 1.6 | 2.2, then 2.0 | 28.6, then 13.4 |
| | 2,000 | 10.8, then 7.4 | 4.5, then 3.6 | 25.1, then 18.6 |
| 100,000 calls in chains of one or two steps, with an owner that is behind | 20 | 6.2, then 4.3 | 1.5, then 1.4 | 15.5, then 12.8 |
| | 2,000 | 13.5, then 9.9 | 4.5, then 2.2 | 34.2, then 23.0 |
| 40,000 calls of 200 ms | 2,000 | 36.0, then 13.3 | 6.7, then 3.8 | 65.7, then 28.2 |

The first case has only four chains for each of 2,000 nodes, where the real job has 200. So it is mostly the start, and the owner hears 1.65 messages for each step, against 0.08 on 20 nodes. A longer run was not made.
None of this has run on real machines.

## What each change gained

These are single runs from before stretches, on a shared machine, on which one build took from 32 to 58 µs for a stress call within minutes. The counts and the shares of a profile are better evidence than the times.

| Change | Evidence |
|---|---|
| Recalls look only at nodes with a backlog. Tables of nodes are hashed. Suspects and the dead have small sets. A list of copies is sorted beyond its first 16. Only batches that are gathering are kept in order of time. | These were timed only together. A stress call fell from 83 to 58 µs, and a step of 200 ms from 90 to 52 µs. `Recalls::plan` had been 21% of the latter, and left the profile. |
| A round looks only at the queues of nodes that have changed. | That scan was 9% of a step of 200 ms. It was not timed alone. It also woke the loop when nothing had changed (loops-72). A survey is now scheduled only after a round that has passed over some queues. That has a unit test, and was not timed. |
| On over 64 nodes, a task goes to a small input if that node has room. | On 500 nodes, with an owner that reads a message in 8 µs, it heard 3.2 messages for each stress call instead of 4.1. The phase took 2.07 s instead of 2.61. |
| That node's window may be deeper while the queue is long. | 2.7 messages, and 1.71 s. The core's CPU stayed at 37 µs, so the gain is in sockets, and in the connections that nodes need not open. |
| [Links on other threads](owner-threads.md) | See that page. |

## What failed

- **Another allocator.** A stress call took 32.1 µs with glibc, 32.5 with its huge pages, 32.8 with mimalloc, and 35.5 with mimalloc's large pages. The first profile had 11% in `malloc` only because the simulated fleet had fragmented the heap. The replay now has a heap of its own.
- **Going to small inputs seemed useless at first.** With 30 calls for each node, most of them fetch a stress curve anyway. And an owner that is behind believes every node to be full, so the window had to give way too.
- **`Node::tick` was not worth changing.** It was 4.5% of the core with steps of 200 ms, and less otherwise. It still visits every busy node.

## What stands in the way

The profile is flat, and is mostly cache misses. A stress call makes about 270 uses of hash tables, on 20 nodes as on 2,000. Ending the attempt takes 23%, placing and sending it 25%, freeing and later steps 11%, and submitting 6%.
At 23 µs, the 400,000 stress calls take the core alone 9 s, for a limit of 0.4 s. That needs one entry for a run of like calls with inputs, as a chain now has.

With steps of 200 ms, the owner hears 3.5 messages for each call and makes 1.7 writes. Most of the excess is probably pings, since a busy node that is silent for 250 ms gets one. Those keep the promised time to notice a loss, so they stay.

## The tail

With steps of 200 ms, long chains waited about 50 s at an early step, and ran last. The model shows that on 200 nodes. The guess had been that such a step was queued again behind the others. That was wrong.
Each chain that waits for an input leaves room in its node's window, for up to 16. While the curve of 200 MB travels, the nodes take in the whole job. Each then runs its share in order of arrival, and the owner has nothing left to sort.

| Seconds for the chains, mean of six seeds. The limit is 52.8. | |
|---|---|
| Before | 61.7 |
| Before, with links of no cost | 59.1 |
| A task that waits for one node is measured first. It was another wrong guess, but stays, since such a task would go behind every long chain. | 60.7 |
| A node hands back chains beyond its window. | 61.9 |
| The same, and a chain that has just come back does not count as overtaken. | 61.0 |
| The same, but only if the surplus is over three for each CPU | 61.2 |
| A busy node fetches ahead for only one long lane on each CPU, and nothing is handed back. | 61.1 |
| **Both of the last two**, which is what landed | **59.1** |
| Chains ranked in steps of 3 links instead of 10, with a surplus of over one | 61.3, against 59.4 |

The seeds differ by about 1.5 s, so only the gain of both together is clear. What landed differs from that trial in asking for lanes of 1 s, not 250 ms, and was not timed again. No test pins these rules. Handing back alone made chains go round: a chain that moves must fetch its state, that opened the window again, and it was recalled again.
What remains is about 2.5 s at the start, while the curve travels, and single steps of 3 to 6 s whose length nobody knows. The start was not changed.

## The false warning

A driver that is behind reads every answer to a ping late, so no node seemed to answer. The mend is to count a node that has lately been heard as answering, and it is [a patch](patches/loops-71-a-heard-node-answers.patch) (loops-71).
Seeds 65001460 and 65012706 both give the warning, and with the patch neither does so at that point. But one reply fewer shifts the simulator's random numbers, and the second seed then meets [known-60](bugs/known-60-two-late-answers.md):
its driver is over 18 s behind on one link, and a live worker is killed. That seed is pinned, so the patch waits for a mend of known-60. The patch's own test passed, and was not seen to fail first.

## The lone call

`SpinPolicy` compared the whole host's runnable threads with its own CPUs. It now reads the idle time of the CPUs that it may use, every 50 ms, and polls once 2.5 of them have been idle.
Polling hides that idle time, so it goes on for as long as it pays. An answer that comes after a yield has given away a time slice now counts as a miss. 
On four idle cores of a machine with 20 busy ones, **a lone call fell from 429 µs to 175**, as medians of three runs. Its CPU rose from 478 µs to 712.

## Large values

Nothing was changed. Of the 1.5 s of CPU for 200 MB, the kernel's zeroing of new pages is 0.46 s, and the store already reuses pages and hashes as it copies.
