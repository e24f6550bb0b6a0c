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

## What it moves

This is one run of the main job on 24 nodes, which shared four cores with the driver on a busy machine. One thread had 16 of the links. [The script](patches/drivers-cpu-by-phase.patch) also lets a variable set the number of threads.

| µs of CPU | The loop | The links' thread |
|---|---|---|
| A call of a chain, with the desks | 15.8 | 6.3 |
| A stress call | 79.8 | 27.1 |

So that thread did about a quarter of the work. If all of it had been the loop's, a driver with a core to spare gains a third in its rate, and more with more of its links there.

**The same job was not run with the threads off,** so the cost of handing over, and of freeing on another thread, is not known. The design landed on the figures above alone. The comparison to make is `by_phase.py 128 16000 0 3` on 32 quiet cores.

## What stands in the way

The other three quarters are the core's tables, which [are flat and miss the cache](owner-on-many-nodes.md). More threads for links cannot shorten those, and twice the limit needs a loop that is over ten times as fast.
