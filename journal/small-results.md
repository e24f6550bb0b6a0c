# Where small results live: in the nodes' stores, from 1 KiB up

**The problem.** A result can ride back in its task's outcome and live in its owner's table, or stay in the
store of the node that made it. Ray draws that line at 100 KiB. Ours is `INLINE_BYTES`. One driver must own
2 million results of 1 KiB at 500 bytes each, and the main job's states are mostly 1 to 8 KiB.

**What was measured.** Two builds that differed only in `INLINE_BYTES` (and `CARRIED_BYTES`, raised to match),
side by side on 4 nodes of 2 CPUs. Figures are medians of 3 runs. The machine's load average was about 100 on
32 cores, so CPU time is given rather than wall time: microseconds a result, in the driver / in all processes.

| Result | Line at | Driver bytes a result | Making it | A step of a chain | A task reads it | The driver reads it | Call and read, p50 |
|---|---|---|---|---|---|---|---|
| 1 KiB | **1 KiB** | 364 | 5.6 / 20 | 5.8 / 18 | 11 / 48 | 23 / 34 | 395 µs |
| | 100 KiB | 1,268 | 7.6 / 21 | 7.3 / 23 | 13 / 29 | 1.1 / 1.1 | 139 µs |
| 8 KiB | **1 KiB** | 388 | 5.4 / 29 | 6.0 / 25 | 11 / 68 | 42 / 61 | 372 µs |
| | 100 KiB | 8,583 | 18 / 47 | 11 / 36 | 22 / 56 | 2.4 / 2.4 | 151 µs |
| 65 KB | **1 KiB** | 512 | 12 / 134 | 11 / 87 | 12 / 99 | 246 / 324 | 627 µs |
| | 100 KiB | 65,565 | 101 / 258 | 59 / 191 | 112 / 330 | 25 / 25 | 279 µs |

The runs held 300,000, 100,000 and 20,000 results, so fixed costs swell the bytes in the last rows.

**Each side wins something.** With the high line, every byte passes through the driver and stays there: 2
million results of 1 KiB would take 2.5 GB, and of 8 KiB 17 GB. The driver's cost for a task grows with the
result's size, and the driver is the one process that cannot be added to. With the low line that cost is nearly
flat, but a result that the driver reads needs a transfer of its own: 10 to 20 times the CPU to read, and
about 250 µs more for a single call. A task on another node pays for one too, which at 1 KiB costs more in
total than inlining does.

**The choice.** 1 KiB. The main job reads almost none of its results in the driver, and the memory target
cannot be met the other way. A program that reads back every one of many small results is the loser.

**Not tried.** Sending a small output inline only when a `get` is already waiting for it would win back the
single call, and fetching many small results in one transfer would win back most of the rest.
