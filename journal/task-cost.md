# What an empty task costs

Features had made an empty task a quarter dearer than at [the Baseline](baseline.md): 235,000 a second against 295,000.
Lending two million results took 8.1 s against 6.4. We meant to bisect, but compared profiles instead, since the same
code varies by a fifth between runs.

**No one commit was at fault.** The limit is the thread of the driver's node, which took 5.8 µs a task against 4.8 on a
loaded machine. Both profiles were flat and alike, and their largest items were cache misses. A task is touched when it is
submitted, placed, ended and read, with thousands of others in between. So we made that cheaper, and removed no feature.

| Change | Why |
|---|---|
| An owner's entries lie in their page, packed, and not each in a box | One miss fewer for each look-up, and two allocations fewer. A lone survivor no longer keeps a whole page. |
| Sets of results are bitmaps | Noting a copy was a miss in a table of millions, and 5% of the thread. |
| Blobs of up to 22 bytes are held in place | Arguments were allocated on one thread and freed on another. |
| A deep window is filled in runs | Each task ranked its node anew twice, and neighbours ended far apart. |
| Handles are hidden from the cycle collector | It was a fifth of the Python thread, at the Baseline too. |

Those went in together, and were not timed one by one. They brought `tasks` level with the Baseline (227,000 to 298,000
against 235,000 to 276,000), and a held result from 388 bytes to 306. **But lending got worse:** 10.0 to 11.4 s.

## A node that was busy downloading served nobody

We guessed that the runs had left the results on too few nodes. They were spread evenly. What was uneven was the *reading*
tasks: one node of eight ran 840 of 2,000, in 0.1 s each, while those elsewhere took seconds. The Baseline did the same.

All news reached a node's loop by one bounded queue, whose waiting senders take turns. Each download is a sender, but each
connection is only one. So a node with thousands of downloads answered its peers once in thousands of turns. Their tasks
stalled on it, its own did not, and it was sent still more. Control messages waited in the same line.

News of transfers now has a queue of its own, and the two alternate. The eight nodes then ran 234 to 264 tasks each, the
slowest task took 0.5 s in place of 4.8, and lending took **3.9 to 4.1 s** against the Baseline's 7.1 to 8.9.

## Compiler settings

Commit 0c45cb5, on a quiet 32-core machine. Each figure is the median of three, in three rounds.

| | Build, s | `tasks`, thousands a second | `chain`, µs a link | p99 of calls 3,000 to 9,000, µs |
|---|---|---|---|---|
| The Baseline | 41 | 310, 258, 260 | 146, 168, 161 | 436, 484, 441 |
| As it was: thin LTO | 58 | 264, 289, 311 | 151, 153, 144 | 488, 524, 472 |
| **One code unit** | 96 | 299, 317, 317 | 144, 140, 143 | 414, 395, 476 |
| One, and fat LTO | 165 | 324, 331, 311 | 137, 130, 156 | 444, 429, 451 |

We took one unit. Fat LTO may be a little faster still, but trebles a newcomer's first build. The Baseline would gain from
the same setting, so this part says nothing for our code.
