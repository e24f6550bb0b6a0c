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

## Mending it

Whoever left a source went to a finished copy. One failure cost little, but each added its readers to the root, whose
link then set the pace for everybody. Now a reader is named up to four relays: its own, that one's elder readers, and
then that one's relays. So the eldest reader takes a failed relay's place, and the others turn to the eldest. Hops now
count every relay that could come before a reader, so they still fall along every way that it may take. When its
relay is slow to answer a ping, a reader pings the rest, so that several silences are waited out together.

I reasoned about two other designs, and built neither. Asking the tree's maker for a new source takes a message, and
that node alive, and cannot do better, since a reader cannot go under one with more hops. Turning to the node that
joined just before spreads the load best, but a rack that fails leaves all its readers in one chain.

Two nodes a machine and 100 MB, on a machine with a load average of 30 to 200. Each figure is one run, in transfers,
with the most copies that any machine sent in brackets.

| | Before | After |
|---|---|---|
| 24 machines at 25 MB/s, no fault | 3.3 (2.0) | 3.1 (2.0) |
| The first below the root is paused | 4.6 (3.1) | 4.7 (2.7) |
| Six lower down are paused (`--failing 3 4 5 6 7 8`) | stopped after 110 s | 4.8 (3.4) |
| 16 machines at 50 MB/s, `--failing 3 4 5 6` paused | 8.3 (8.5), 8.2 (8.5) | 3.5 (2.5), 3.8 (2.7) |

In the simulator, with ten of 40 nodes failing, the most readers of any node fell from 18 to 6.

`test_spreading[pause]` had once failed on a swamped machine. I could not make it fail again, in four runs of the old
code on four busy cores, so I do not know that this was the cause.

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
- A relay that is not fetching the value costs its readers a second. If the only finished copy dies, all four may.
- A reader whose four relays have all failed goes to a finished copy. If the whole top of a tree fails, half of the
  readers just below it do.
- The tree knows machines, but not racks or sites.
