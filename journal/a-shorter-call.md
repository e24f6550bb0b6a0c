# A shorter call

## The problem

On 1,000 cores a call of the main job took [8.8 µs of the driver's calling thread](the-main-job-on-1000-cores.md), and 200,000 calls a second allow 5.
Some interfaces had also become slower than in 0.3.0. Every change here leaves the check of state exact: it reads the same things, or fewer only where those prove the same.

## Where the time went

We sampled the calling thread while `risk.run` submitted 160,000 calls. With only `risk` imported, the check was about half of the thread's time. With the modules of `bench.py` too, a call took 1.6 times as long.

| Part of the check | Share of the thread, with only `risk` | Why |
|---|---|---|
| Comparing the words of the modules' objects | 11% | Each word had its own address, and so took three loads. |
| Walking 7 lists of signs and 10 lists of parts | 15% | Each had a lock or an atomic count of borrows, which makes 54 atomic instructions. |
| Looking up 26 variables | 8% | Each was a look-up by hash. |
| Three context variables | About 3% | Each was a call through Python's protocol. |
| `getcwd` | About 7% | Native code may change the directory, and any process may rename it. |
| `PAGEMAP_SCAN` | None, and about 20% with `bench.py` | The scan took a word for 2 ns, so it asked the kernel about 290 objects that were quicker to read. |

The collector did not show: a handle is not tracked, and a step frees as many objects as it makes. Handing the call to the loop and allocating its parts took 12%, and the Python frames 7%.

## What changed

| Change | What it does |
|---|---|
| No locks | Signs, parts, shortcuts and sites are used only with the GIL, so they are in cells that need nothing else. |
| Blocks of words | After twelve readings, a scan joins its adjacent words in blocks of four, which vector instructions compare. The choice between reading and asking the kernel uses that cost. |
| Variables by position | After 64 look-ups, a sign reads its dict's entry by position. It looks the name up again unless both the key and the value are the same objects. |
| Context variables | They are a kind of sign, and are compared by identity. |
| Unsigned arguments | A number from 2^63 to 2^64 was pickled, and its call had no shortcut. The main job's shock is such a number for half of all seeds, and each stress call then took 30 µs in place of 4. |

These are µs for a step of `risk.step`, as the best of many rounds of 100, in three alternating runs. The first four changes were measured only together.

| Modules | The check, before | After | The whole call, before | After |
|---|---|---|---|---|
| `risk` | 1.46, 1.51, 1.50 | 0.95, 0.92, 0.92 | 2.83, 2.88, 2.86 | 2.33, 2.29, 2.30 |
| Those of `bench.py` too | 3.18, 3.18, 3.21 | 1.63, 1.62, 1.62 | 4.70, 4.73, 4.61 | 3.02, 2.94, 2.95 |

The best round has warm caches. Over whole runs on a busy machine, the second row's call took 5.7 and 5.6 µs before, and 4.0 and 4.0 after. Runs on busier cores took up to twice as long, and one of those showed no gain.
`acceptance/call_cost.py --case main-job` repeats that measurement.

## The other interfaces

**A task that submits itself again** was checked in full at each call. Each task's end made a new empty set of the generators that it had seeded, and the signs compare that set by identity.
It is now one constant. That accident had also made each task note its first call, so the signs now do that. The worker's CPU time for each task was 85 and 80 µs in 0.3.0, 105 and 117 before the fix, and 69 and 64 after it.

**Items beside a fitted forest** (pools-3) took 707 µs each, against 17 in 0.3.0, and now take 40, in one run each. Each tree had a probe, which hashed its whole memory for each item.
We had thought that a tree could not be watched by pages, since `__setstate__` may free its memory. But a list has the same problem, and a scan already reads an object's fields before the memory that they lead to. So a tree now has a footprint, and its probe is gone.

**A task that copies a small input out of the store** ended that pin at once, which woke the worker's flushing thread. That thread ran 2.8 times and took 21 µs for each task of 1 ms, and now does not run.
Up to 512 KiB of a call's unpins wait for its next request. To keep the pins themselves until the task's end was rejected, since a forked child would then inherit them.

**speed-81** has three parts, which are now traced.

| Case | Cause | Outcome |
|---|---|---|
| A small `put` | Python worked out the records of a value that had no code and no handles. | It skips that. 100 bytes take 2.4 µs of the thread in place of 11.9, and an array of 1 KB takes 7.6 in place of 15.5. Each is the best of 15 rounds. |
| An item of `Executor.map` beside 100,000 objects | [A check follows each item](each-call-once.md), and takes 13 µs, since the kernel walks the objects' pages. A new worker reads all the objects for its first 30 or so checks, at up to 2 ms each, and a short round that meets one gave the figures of 1 ms. | The fix needs it. |
| A call with a per-worker object | Such a call cannot take [the worker's fast path](a-task-that-changes-nothing.md). It makes about 220 Python calls, and its profile is flat. | It took 122 to 134 µs of the worker, and 130 to 144 in 0.3.0. A fast path for it was not built. |

### Against 0.3.0 on a quiet machine

389399bc and 1acf5991 ran in turn, three times each, with four groups of `breadth.py` on 8 cores. That commit also has the other work on speed. Times are µs.

| Case | 0.3.0 | Now |
|---|---|---|
| A lone call on a cluster, the median | 156, 171, 152 | 203, 149, 147 |
| Its slowest 1% | 411, 458, 415 | 385, 416, 358 |
| A task that submits itself again | 163, 156, 156 | 143, 130, 132 |
| A queue's `put` and `get` | 492, 536, 471 | 618, 552, 615 |
| Finding an actor by its name, and calling it | 164, 197, 135 | 170, 200, 234 |
| `ActorPool.map` of 100 items | 6,000, 5,090, 4,780 | 12,300, 3,730, 6,910 |

The lone call's earlier gap did not repeat, though one run was worse. It makes the same system calls in both versions.
Of the 33 cases, only the queue took longer in its best run than 0.3.0 did in its worst. Its reader now confirms each item, which is a third call, so that an interrupted reader loses none.
The other groups ran once each on a busy machine, where none was over 1.4 times slower but `as_completed`, at 1.6 µs for each handle against 1.0 when repeated.
Its iterator compared each handle with a sentinel. Without that it takes 0.89, 0.76 and 0.79.

## Not built

| Option | Why not |
|---|---|
| One flat copy of a whole tree of signs | It would need a way to learn that any list in the tree had changed, and raw pointers into the others. Without locks, the walk that it would save is about 5% of a call. |
| Skipping `getcwd`, or checking once for several calls | Neither is exact. |
| Releases that wait for others, to save their allocation | It would save about 2%, and the owner forms stretches from the order of calls and releases. |
| A smaller share of time for watching a cache's new results (the rest of pools-3) | Items that do nothing would gain up to a half. But a large cache of results that take a millisecond each would fill several times as slowly. |

## What stands in the way

With the modules of `bench.py`, a quarter of a call is now the comparison of 91 functions and 189 dicts. They lie on about 460 cache lines, and Python 3.11 does not report a change to a function. One request to the kernel costs about as much.
The rest is flat: the program's own frames, `getcwd`, three allocations that another thread frees, and the queue's cache lines. Nothing else has more than 7%.
