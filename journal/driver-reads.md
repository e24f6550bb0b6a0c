# A driver's reads and writes: cache, read ahead, and commit pages ahead

**The problem.** A driver is one thread that the whole job waits for. Each `get` was a round trip to its node, each download
began only when it was asked for, and each `put` stopped for new pages. `acceptance/shapes.py` has three cases for this:
`reread`, `readback` and `states`. All times here are from a 32-core virtual machine that others were using, at a load of 12
to 39, and from a build without link-time optimisation. They are indications.

## Reading a small result again

The time went to waking the node's thread and being woken by it. A value that has been read never changes, and an owner
need not ask whether it is alive. So a process keeps the bytes of its own small results, and decodes them afresh for each `get`.

| `get`s a second, one run | An integer | A small dict | 8 KiB of bytes | An 8 KiB array |
|---|---|---|---|---|
| Before | 21,800 | 21,200 | 15,000 | 13,900 |
| After | 1,265,000 | 440,000 | 1,069,000 | 14,100 |

The cache is one table of 8 MiB, which starts again when it is full. Keeping the bytes in each handle would need no table, but
would make every handle larger, and could not evict. These are left out:

- **Errors**, since a rebuild's failure passes, and **borrowed results**, which must fail once their owner has died.
- **Values with handles inside.** Each read sends holds to the node, and the round trip is what paces them.
- **Arrays of 1 KiB and more.** They are promised as views of shared memory. A cached view would pin its extent, which
  could then be neither spilled nor dropped. So they are no faster.

## Reading in order

A process that reads results of one call site in the order of their submission gets a window of downloads ahead of it, as a
file does. The window starts at nothing and grows by two with each read in order, so a program that looks at a few results
fetches at most twice as many in vain. Read-ahead drops cached copies for room, but never spills. If a copy is dropped before
it is read, the window starts again.

One run each, with the results ready beforehand. Traffic was within 4% of the data's size in every case.

| Seconds to read | Before | After |
|---|---|---|
| 20,000 results of 8 KiB | 8.46 | 1.96 |
| 300 of 4 MiB | 1.94 | 0.43 |
| The same through a store of 128 MiB, keeping the handles | 1.66 | 0.44 |
| The same, with that store full of `put` values | 1.09 | 0.99 |

Borrowed results are not read ahead, since only their owner knows their order. Nor is one that finishes between two reads,
until the second.

## Putting

With read-ahead alone, `readback` at half scale took 1.15, 1.19 and 2.52 times its limit. In the slow run the `put`s took 3.2 s
instead of 0.4, so results filled the stores and spilled before the driver had begun to read. We had expected the copy, the
hash or the round trip to matter. The profile showed the kernel clearing new pages. This machine reports its free pages to
its host, so a page that has been free for a while is probably faulted in by the host too. A small C program showed that
this cost divides among threads:

| Threads committing huge pages | 1 | 2 | 4 |
|---|---|---|---|
| GB/s | 0.35 to 0.39 | 0.64 to 0.70 | 1.14 to 1.26 |

So four threads of the node commit the blocks of any value over 16 MiB while its writer fills them. For a driver they also
commit up to 64 MiB beyond its last value. The allocator counts those pages as warm, so they stay within the store's budget,
and are given back if nothing uses them. Putting 2,000 MiB into a new store took 4.1 to 6.0 s in pieces of 2 MiB, and then 1.3 to
1.5. In pieces of 200 MiB it took 4.1 to 5.0 s, and then 0.8 to 1.0. The CPU time is about the same.

| `readback --nodes 4`, three runs each | Times the limit | Seconds of `put` | MiB spilled |
|---|---|---|---|
| Before, at half scale | 1.94 to 2.99 | 0.9 to 2.0 | 360 to 2,192 |
| After, at half scale | 1.13 to 1.19 | 0.2 to 0.3 | 0 |
| After, at full scale | 1.13 to 1.15 | 0.5 to 0.9 | 0 |

Those were at a load of about 16. At 31 to 39, with every core busy, four alternating runs at half scale gave 3.5 to 4.8 before and
1.24 to 1.37 after. Four others at that load gave 1.5 to 2.1 after, with `put`s of up to 1.9 s, and three of them spilled. Nothing holds tasks back for a
driver that reads more slowly than they write, so such a job still spills.

## Chains of 200 MiB arrays: still short

The aim was 1.2 times the same Python with no runtime. Four chains take about 1.4 to 2.0 times. A step takes about 45 ms
with no runtime. Copying its result into the store adds 19 ms, and hashing it 10.

| Tried | Outcome |
|---|---|
| Committing a large value's pages on several threads | Kept. Four alternating runs gave 2.7 to 3.1 s without and 1.9 to 2.2 s with. Three later pairs were too noisy to confirm it: 2.8 to 4.4, and 2.9 to 3.5. |
| `twox-hash`, for its AVX2 | Slower: 39 ms for the copy and hash, against 29. |
| Copying and hashing 32 KiB at a time instead of 256 | 27 ms against 29. Not worth smaller writes to the disk. |
| Keeping freed arrays in the worker's heap, so that they are not cleared again | 2.0 to 2.5 s, without the first change. Not kept: each worker would hold on to its largest arrays. |

Only allocating the array in the store removes the copy, and that was not built. Every large temporary would take room in the
store. And such an array is shared memory: a child that the task forks would share it instead of copying it, and an array that
the task keeps would have to be moved out from under its other threads.

## On a quiet machine

Three runs of `readback` on another machine, which ran nothing else, gave 1.34, 1.35 and 1.67 times the limit. So the target of 1.25 is
not reliably met. The puts took 1.3 to 1.9 s there.
