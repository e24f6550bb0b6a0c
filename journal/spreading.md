# Spreading a large value

## The problem

An owner named only finished copies as sources. Tasks that were placed at once therefore all downloaded from one
node, and the time grew with the number of readers. The target is 8 times the time of one transfer.

## The design

Whoever hands out a location (`core/src/trees.rs`) puts each new reader of a value of 512 KiB or more under an
earlier one. A node serves what it has of a copy that is still arriving (`core/src/store/forwarding.rs`).

- **The tree is of machines.** With five nodes a machine, a tree of nodes would bring five copies down each link
  and send up to ten up it. So one node of each machine joins, and the rest read from it. A machine is an
  advertised IP address.
- **The fan-out is two.** That costs two transfers, plus a few pieces for each level. A chain would cost one, plus
  200 levels. I reasoned this, and did not measure other fan-outs.
- **Hand-out order does not rule out cycles.** Two submitters that share a borrowed input each build a tree, and a
  node follows whichever reaches it first. So a request carries its hops from a finished copy, and waits only for a
  download with fewer.
- **A download resumes.** If it began again with each source, everything below a dead node would have to begin
  again too, all from the root. As it is, only that node's own readers change their source.
- **Progress goes through the core**, as one event a piece, so the simulator runs the same decisions.

## Measured

`acceptance/spreading.py --machines 16 --nodes-each 2 --size-mb 100`: network namespaces on one busy machine, with
links capped at 50 MB/s each way. One transfer took 2.15 s. Each row is one run.

| | All readers | In transfers |
|---|---|---|
| Before | 65.1 s | 30.3 |
| With the tree | 6.9 s | 3.2 |
| The first machine below the root is paused half-way | 7.5 s | 3.5 |
| It is killed half-way | 8.0 s | 3.7 |

`bench.py broadcast` took 0.56 s before and 0.51 s after (medians of three, on the busy machine). Its eight readers
share a machine with the value, so they all still read the one finished copy.

## What a transfer costs

Two nodes, 16 MiB values, warm stores: 1.9 to 2.2 CPU-seconds a GB over both ends, on the busy machine. With 256 KiB
values it is 3.0 to 3.5, and the difference is mostly waking threads. `perf` gave, for the large values:

| | Share |
|---|---|
| Copying in user space | 21% |
| AES-128-GCM, which was already the only suite | 17% |
| The checksum | 10% |
| The kernel: copies, clearing socket pages, wake-ups | most of the rest |

I expected the copies to be the prize, since there were two at the sender and four at the receiver. But three
quarters of the copying time is in the two that cannot go, out of one store and into the other, because those miss
the cache. The three between the socket and the store at the receiver are about 4% of the whole. So rustls's
unbuffered API, which would remove only some of them, was not worth a second implementation of the wire.

| Tried | Result |
|---|---|
| Encrypt straight from the store | Kept. Copying fell by about 7%, measured against the cipher's share. |
| Hash a chunk as it lands, if it is next in order | Kept. The checksum fell from 9.9% to 4.4% for 2 MiB values, and from 11.8% to 9.4% for 16 MiB, where four lanes land out of order. |
| `twox-hash`, for its AVX2 | Dropped. It was slower in the cache (9 GB/s against 13), and the same out of it (4.3). |

Together that is a few percent, less than the totals vary by from run to run here.

## Not handled

- A node that is slow but keeps sending holds back those below it. They leave only if nothing comes for 2 s a hop.
- A node that is told of a value and never fetches it costs its readers a second, before they go to a finished copy.
- Everybody who leaves a source goes to a finished copy, so many failures at once load the root again.
- The tree knows machines, but not racks or sites.
