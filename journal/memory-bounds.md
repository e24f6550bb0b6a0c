# What stays bounded: the figures

`acceptance/bounds.py` has a case for each failure at scale, and `tests/test_bounds.py` runs them in miniature.
Every answer in the runs below was right.

**The machine was never idle.** The targets are for 32 free cores. These runs had 24 of 32, shared with builds and
other tests, at a load average of 22 to 80 unless another is given, and used 6 nodes of 4 CPUs unless the case sets
its own. Sizes and counts should hold anywhere. Times are upper bounds, and the tails mean little. One run each.

## One driver owns 2 million results (`handles`)

| Figure | Target | Measured |
|---|---|---|
| Results in the nodes' shared memory | all | all |
| Driver's heap for each, handle and recipe included | 500 bytes | 357 |
| Stores empty after the drop | 10 s | **7.1, 10.3 and 11.2 s** in three runs, at loads of 74, 113 and 46 |
| p99 of the driver's single calls, while 340,000 handles a second are kept or released | 3 times idle | **8.8** (0.6 to 5.3 ms) |
| p99 of tasks that are passed a handle second-hand | 3 times idle | **3.8** (1.6 to 6.1 ms) |
| Driver's heap: at its peak, and left after the drop | | 840 MiB, 26 MiB |

One later run had 32 cores to itself, on commit 7af0936. The stores were empty in 3.2 s, and the second-hand p99 was
1.2 times idle. The p99 of single calls **still missed, at 5.0 times** (0.6 to 3.0 ms).

*The drop* is bound by the driver's node thread, which frees 2 million results and their 3.5 million copies. Profiled
on its own it took 5.7 s, 5 s of that CPU, and a third of the CPU went to removing entries from hash tables.

*The tails* are not shown to meet the target, which assumes cores to spare. At a quarter of the size and a load near
30, three runs gave 2.6, 3.6 and 7.5 for single calls, and 1.9 to 2.3 for second-hand ones. Not all of it is noise:
reference messages take about 8% of the owner's thread at that rate, mostly in cache misses, and each node's releases
arrive a tick's worth at a time. Measured in CPU time, the median turn with both holds and releases took 0.7 ms.
Sending releases as soon as 512 had gathered gave 1.3, 2.4 and 6.1 in the same runs, which noise could explain. It
was kept all the same, since it bounds the length of a turn.

### On 1,000 simulated nodes (`crates/sim/tests/fleet/references`)

With 2 million results, a worker on each node borrows handles and lends them to a worker on another, which keeps them.
An update is a keeper's taking or dropping one handle. The lenders' own are not counted, though their messages are.

| Handles in a loan | 1 | 10 | 100 | 500 |
|---|---|---|---|---|
| Reference messages at the owner for 100 updates (target: under 1) | **167** | **17** | **1.7** | 0.40 |

The count was 9,999 messages for 3,000 loans, and 11,999 at the largest size. A worker that keeps a handle must have its node listed
before its task's outcome leaves, so messages follow the loans and not the handles, and **the target is met only from
about 170 handles a loan**. Each node here lends once in 200 ms, so no two loans share a message.

| The owner's longest turn, with the same traffic | 20,000 results | 2 million |
|---|---|---|
| Lending | 146 µs | 112 µs |
| A node's death, and the slack after it | 28 µs | 42 µs |
| Dropping | 109 µs | 215 µs |

Those times are from a harness of its own, on which messages took no time. On the fleet's, with a busy machine and a table of
640,000, they were 351 and 219 µs, 38 and 71 µs, and 449 and 592 µs. A scan planted in a release took 81 ms there.

A death does cost in proportion to what the dead node had, which is the same in both columns. With a scan of the table
planted in it, the test failed at 13 ms. It also caught the first version of the stores' audit, in which every node
asked the owner about up to 4,096 copies every 5 s. It now asks about 64.

## A whole night (`night`, `archive`)

30 million tasks, in chains of 50 under one running total, with results of 1 KiB. Then every node is killed. These
runs came before histories could be packed to disk. After that, `night` again peaked at 84 MiB.

| Figure | Target | Holding 16 early results | Holding every chain's end (600,000) |
|---|---|---|---|
| Driver's heap at its peak | 1 GB | 86 MiB | 735 MiB |
| Its growth | flat | 6 MiB in the second half | 1 KB for each result held |
| Driver's disk, and after the handles go | comes back | 4 KiB, 0 | 613 MiB, 0 |
| Tasks run again to read what is held | | 12,809; 72,045 for the last total | 425,700 |

**320 million recipes.** Before lineage was cut, 600,000 of these tasks took 275 MiB, which is 480 bytes each and would
be 150 GB a night. With cuts the cost does not depend on the number of tasks: the same 86 MiB, and 46 minutes at the
115,000 tasks a second seen here. What costs is each *held* result whose history has been cut: its value on the
driver's disk, and 1 KB of heap rather than 357 bytes, probably because the table's pages are then nearly empty. By
extrapolation 2 million of those would take about 2.1 GB, just over the design's 2 GB. The pages have since been made a
quarter of the size, and this has not been measured again.

## The rebuild storm (`storm`, `deep`)

A node dies with 100,000 of 2 million results and a 40-step chain of 64 MiB results, which 1,000 tasks want.

| Figure | Target | Measured |
|---|---|---|
| Executions | each needed call once | 40 links and 1,000 readers, in 2.0 s. No small result until it was read, then each once |
| Spilled, with stores of 640 MiB | 0 | 0 |
| Unrelated calls meanwhile | keep flowing | 562, with a median of 0.5 ms. The longest took 0.48 s |
| A chain 100,000 deep | rebuilds | each link once, in 5.6 s (4.1 s the first time), with 92 MiB in the driver |

## Borrowers crash all night (`soak`)

1,200 tasks a second on 4 nodes of 2 CPUs, with a borrower killed every second and a node every minute. Growth is the
worst in any process that lasts, from the second sixth of the run to the last.

| Figure | Target | 30 minutes, at the baseline | 30 minutes, with the stores' audit |
|---|---|---|---|
| Borrowers and nodes killed | | 1,800 and 30 | 1,800 and 30 |
| Results leaked, and bytes spilled | 0 | 0 | 0 |
| Repairs by reconciliation | 0 | there was none yet | 0 |
| Growth of heap | flat: 4 MiB | 1.7 MiB | 1.7 MiB |
| Growth of descriptors | flat: 4 | **14** | 1 |
| Growth of threads | flat: 1 | 0 | 0 |

![The second run: for each kind of process, the most that any one took](memory-bounds-soak.svg)

The 14 descriptors were 7 workers. A node had 33 and two for each worker throughout, and its workers went from 12 to 19
in one step and stayed. The test's borrowers each ran a thread for ever, and such a worker is by contract never retired.
So the test was changed: the thread now ends when it keeps nothing, and the limits are the same. The first version of
that change had a race of its own, and its run was abandoned. The load average was 100 to 200 during the first run.
The machine's disk was full for a moment in the second, which left a gap of about 90 s in its samples.

## More than fits

| Case | Figure | Target | Measured |
|---|---|---|---|
| `flood` | A million tasks of 64 KiB at once, on stores of 64 MiB: spilled | 0 | 0, whether submitted by chain or by step |
| | Shared memory committed at the peak, of the stores' size | not full; the case asks for 0.5 | **0.52**. It was 0.29 before the store used huge pages |
| `spill` | 4 GiB on a store of 1 GiB, in 16 MiB results: out, and back | half the disk's speed | 2.9 (788 MiB/s), 0.97 (1,274 MiB/s) |
| | In 16 KiB results, which share one file | half the disk's speed | 1.03 (405 MiB/s), **0.43** (422 MiB/s) |
| `hog` | A job's share left in memory, beside one that holds 4 times the store | all | all, old results and new |
| `fragments` | 2,000 results of 1 KB to 200 MB in a store nine tenths full: failed or spilled | 0 | 0, with at most 1.1 times the store committed |
| | Shared memory back with the system | all | all, in 5.9 s |

The disk is virtual and shared, and a plain file's speed on it varied several times over between runs: an earlier run
gave 2.1, 1.5, 1.4 and 0.79 for the four ratios. Small results come back at 27,000 a second, each through a task of
its own, and each checked first on the node's one disk thread. Which of the two is the limit was not established.

## When it cannot fit

| Case | What happened |
|---|---|
| `full_disk` | `ObjectStoreFullError` named the driver's job, with 99.8% of memory and disk filled. Every held result was read, and none rebuilt. The error takes 12 s to come. |
| `glutton` | In a control group of 4 GiB, the task ran 3 times and then gave `OutOfMemoryError`. The node, its results and the task beside it were unharmed. |
| `wide` | Inputs 3 times the store ran, in 0.9 s from the node's own disk and 2.0 s from another node. With no disk, `ObjectStoreFullError` came after 12 s. |
| `blocked` | 5,000 tasks blocked on a child each, on one slow task, on each other and in a tree all finished, with at most 64 workers a node on average. |

## What these cases found

- **The driver kept its heap.** After 2 million results had gone it still had 808 MiB. A queue of releases that never
  shrank was 256 MiB of that, and the C allocator had the rest. We guessed that mimalloc would give it back: it kept
  407 MiB, and saved no CPU (5.39 against 5.42 µs a task in the driver), though its peak was 13% lower. So the node now calls
  `malloc_trim`, which left 52 MiB. That took 0.37 s on the loaded machine, so it waits for a lull.
- **A fast task outran the memory monitor.** In a control group of 512 MiB the reserve is 26 MiB, less than a task takes
  between two readings. The kernel killed the worker, and 5 runs of 6 ended in `WorkerCrashedError`. The node now reads
  the kernel's count of kills. After that, 1 run of 6 still failed its count of executions, most likely because the
  monitor fired while the killed worker was vanishing and chose its neighbour. It now looks again before it raises the
  alarm, and 24 runs of 24 passed.
