# Streaming generators

## The problem

A task had a fixed number of results, and all became ready when it ended. A generator's items are seen while it runs. That breaks three assumptions: the owner knows
the results in advance, an attempt that does not count leaves no trace, and a rebuild comes after the first run.

## Decisions

The rejected options in this table were reasoned about, and not built.

| Matter | Chosen | Rejected |
|---|---|---|
| An item's recipe | The generator's own task. A call sets aside 2^32 - 1 numbers, so an item is an ordinary output with a high index, and holding, freeing, pacing and priorities need no change. | A new `ResultKind`: all four are taken, and each use of `task_of` would need a lookup. A task for each item: k lost items would run the generator k times. |
| Waiting for the next item | It always has a pending entry, so `Wait` lends the CPU, passes on priority and shows a provisional error. | A new kind of read, which would repeat all that. |
| A retry | It sends every item again. The owner compares one running digest, and takes back lost items on the way. | Skipping in the worker, which would have to be told what is lost. |
| An item is lost behind a first run that goes on | That run starts again. | A second attempt beside it. The owner has one run for each task, and the case needs a copy to go while its runner lives. |
| An item with no trustworthy recipe | It is fetched to the owner before it is ready. The worker ends only after that, so no outcome has to wait. | Second copies on other nodes, whose bookkeeping is by attempt. |
| The limit on workers | Generators with backpressure delay only each other, and not one that a reader has waited for. | Exempting them all: 10,000 unread calls would be 10,000 processes. Exempting only those that are read: their reader's other tasks would wait behind them. |
| A silent node | The generator moves after about 4 s, not 1.2 s. | Moving at once: a short pause would fail every random generator. |
| A dropped generator | It runs to its end, as any task whose handle is dropped does. | Closing it. |

Each item passes the checks that a task's output does: the state, the job's files, subprocesses in a shutdown, and errors that may pass. Otherwise a fallback for a
silent owner would be delivered before its attempt was found void.

## Figures

`acceptance/streams_bench.py --local`, on four cores of a shared machine, without LTO, in items a second. Each cell has two runs. Ray is 2.61.

| Items | tenure | Ray | tenure, later and on a busier machine | Ray, then |
|---|---|---|---|---|
| Small | 193,000, 214,000 | 15,700, 14,200 | 157,000, 235,000 | 5,300, 6,700 |
| Small, `backpressure=100` | 86,000, 105,000 | 10,500, 6,200 | 157,000, 89,000 | 3,000, 3,000 |
| Small, `backpressure=1` | 2,400, 2,600 | 1,750, 1,180 | 6,900, 3,800 | 990, 960 |
| 4 KiB | 6,500, 10,300 | 13,200, 5,600 | 14,700, 9,200 | 3,200, 2,400 |
| 1 MiB | 3,300, 4,800 | 960, 730 | 3,700, 3,700 | 320, 260 |

So small items are 12 to 15 times as fast as Ray's in the first pair of runs, and 30 to 35 times in the second. The goal of 20 is not shown for a quiet machine.
`actor_bench.py`, with two nodes, gave 83,000 for a task and 160,000 for an actor on the busier machine. Ray was not run on two nodes, which it refuses under the setting
that keeps it from looking for a route out.

- **Read-ahead.** It took each item for another sequence, since it went by the output's index. From another node, 4 KiB items went from 1,800 a second to 4,600 and 6,500, and 1 MiB items from 550 and 670 to 830 and 930.
- **Writing a slow item at once** saves the channel's 200 µs of gathering. The median delay was 1,000 and 1,130 µs before, and 870 and 1,120 after, so the gain was lost in the noise.
- **What is left.** In the first runs a small item cost the worker 5 µs, of which over half was in Python's interpreter, mostly checking the state. An item of 1 KiB or more costs its reader a request to its node.
- **Other jobs.** An empty task cost 57 to 63 µs of CPU before generators and the [resource options](resource-options.md), and 56 to 63 after, in four alternating runs. Generator methods came later.
- A million items of 200 bytes, with `backpressure=2000`, grow the driver and its workers by under 16 MiB. A test checks that.

## The simulation

`crates/sim/tests/streams` runs real cores and a real head under kills, pauses and drains. It is apart from the main simulator, whose oracle takes a call's results to be known when it is made.
It has no actors, no readers in workers, no handles inside items and no full stores. Tests on real processes cover the first three.

- Its fourth seed found that a stream was forgotten if it ended while its reader had taken everything, so that a good end read as a failure.
- 30,000 seeds pass. It catches each of three planted bugs: no comparison of digests (seed 15), no restart for a lost item (seed 464), and rebuilding doubted items (seed 15).
- It first took a value to be the checksum of the listed copy, which fails for a view whose copy is no longer listed. It now follows the bytes.

On real processes, a cancelled generator was first told to stop, and then interrupted inside its `finally` block. It now waits for the interrupt.

## Tests replaced

In `test_lacking.py`, the cases that expected generators to be refused now expect that only of `num_returns="dynamic"` and of `map`.
