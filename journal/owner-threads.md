# Dividing the owner's work among threads

## The problem

At [full size](where-the-time-goes.md) the owner's loop was the bound, and the kernel had 10 to 13% of it. That thread also encoded, decoded and encrypted every message, and freed those that it had sent.
[Stretches](../docs/design/stretches.md) leave fewer entries, but each chain and each stress call still needs a write and a read on one of 2,000 connections.

## The options

| Option | Outcome |
|---|---|
| Every link on another thread | Not built. It adds two wake-ups to a lone call, which [has few](wake-ups.md). |
| The threads that move large values | Not built. A message would wait behind the encryption of a chunk. |
| A runtime with several threads, started when needed | Not built. It panics if a thread cannot be started, and the loop might wake a thread for each message. |
| **The first eight links stay on the loop, and the rest go to up to three plain threads.** | Built (`link/control/mod.rs`). Each thread has one queue of orders, so a turn wakes it about once. If no thread can be started, the link stays on the loop. |
| Shards of the owner's tables | Not built. The chains share their curves, so every shard would hold and locate another's results, and they would share each node's window. |

A process with fewer than four cores starts no such thread. Each thread measures how far it is behind, so its delay is not taken for a peer's silence.

## The comparison

**The threads did not clearly win at the size that one machine allows.** This is the main job with steps of 0.05 ms on 96 nodes, which shared 24 quiet cores, and a driver with eight.
The figures are µs for each call, in three runs. [The script](patches/drivers-cpu-by-phase.patch) sets the number of threads.

| | Threads | Time | The loop | The links' threads | The caller |
|---|---|---|---|---|---|
| Chains and desks | 0 | 13.3 to 15.5 | 11.4 to 13.3 | | 9.8 to 11.8 |
| | 3 | 13.3 | 10.2 to 11.3 | 6.6 to 7.6 | 9.7 to 11.1 |
| Stress | 0 | 82 to 101 | 78 to 95 | | 64 to 73 |
| | 3 | 90 to 126 | 80 to 101 | 104 to 117 | 76 to 114 |

Chains were up to a tenth faster, and stress was no faster. The runtime's CPU in the driver rose by a half, and in stress it doubled.
The caller is busy for three quarters of the time, so the loop is fed a few calls at a time. It probably spends what it saves on more turns, which was not profiled.

**A wrong guess.** The design landed before this comparison, because in one run on 24 nodes a links' thread had done a quarter of the work. We took that for work that had left the loop, and most of it seems to be new.
We then expected it to pay only with thousands of links, and to be reverted. That was wrong too: [on 192 real cores](the-main-job-at-0.3.md) the threads gain about 7% for a third more CPU in the driver, so they stay.

## What stands in the way

The rest is the core's tables, which [are flat and miss the cache](owner-on-many-nodes.md). More threads for links cannot shorten those.
