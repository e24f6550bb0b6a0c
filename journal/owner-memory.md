# An owner's memory

## 150 bytes for each result

A driver took 220 bytes for each small result, so 100 million would need 22 GB.

| | Before | After | How |
|---|---|---|---|
| The owner's entry | 128 | 72 | The list of copies is boxed. So are the fields that only a recipe or a container needs. A digest has no padding. |
| The handle | 80 | 64 | Its id is stored in parts, so that its flags fit in the padding. |
| Its place in a list | 8 | 8 | |

`large_tables.py bytes_per_result` measured 148 bytes at 10 million results. A script with 500 results for each task measured **146 bytes at 100 million**, in one run.
Another thread's slowest call took 0.04 s while they were read 10,000 at a time, and 0.18 s while they were dropped at once. One `get` of them all was not tried.
The drop took 52 s. Twelve seconds later the process still had 7.9 GB, probably because those calls left no lull in which to trim the heap.

A result of 1 KiB or more pays for both boxes: about 24 bytes more in all, and two allocations. In the main job with steps of 0.2 ms the owner's loop took 19 to 20 µs a task, against 18 to 22 before.

PyO3 gives every class the collector's header of 16 bytes. A class written against the C API would save that, and was not worth its unsafe code.

A page of the table now starts as large as the one before it is, instead of doubling five times. That was not timed by itself.

## Back-pressure

An unfinished task takes about 500 bytes, and a driver could submit them without limit. `remote` now waits while the driver has a million, or 256 for each of the cluster's CPUs if that is more.

A fixed limit can deadlock: every unfinished task may be waiting for a node, a file or a task that the driver would provide next. The runtime cannot tell that from long tasks. So the limit
doubles if none ends for 2 s, then for 4 s, and so on. Memory is thus bounded while tasks keep ending, and otherwise grows in proportion to the longest gap between them.

A driver that sent tasks of 1 ms to one CPU was slowed to their rate after a million, and had then grown by 506 MB.

Workers that submit are not held back, since they would first have to give their CPUs back.
