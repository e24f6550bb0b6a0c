# Quick pickles: outlines, packed classes and pools' envelopes

## The problem

`acceptance/breadth.py` showed tenure behind Ray wherever Python's pickler was the cost: lists of dicts and dataclasses, a script's class as an argument, the Executor's calls, and small Dask graphs.
All times here are from four cores of a busy machine, with a native module built without LTO. They drift by up to a half between runs, so only large ratios mean anything.

## Many small objects

| Option | What became of it |
|---|---|
| Only skip `reducer_override` for known classes | Not built. `pickle.dumps` alone takes 67 to 93 ms for 50,000 dataclasses. |
| A format of our own, with a native loader | Not built. Whether a value can take it depends on what its objects share, so equal values would get different digests. |
| Replace the whole pickler | Not built. Several modules edit its memo. |
| **Write `pickle`'s own opcodes natively, and leave other objects to the Python pickler** | Built (`value/outline.rs`). It remembers only objects with several references. A cycle, or a container that a leaf also has, sends the whole value the old way. |

- **A wrong guess.** The first version was no quicker than the C pickler for dicts (31 ms). Under the stable ABI every new reference is two calls. It now borrows, and so may run no Python: it starts again after asking about each class.
- **A hole that reasoning found.** A leaf's reducer can reach an object that has only one reference. The value is therefore walked again once the leaves are pickled, unless they are all classes.
- **A hidden cost.** After any `put` of a script's class, every later `put` and call searched its value for handles in Python. That took longer than the pickle, and is now native.
- **Loading** was slow only because of the collector, which is now off while a pickle of over 32 KiB loads. Another thread's `gc.disable()` during such a load is undone.
- Lists of NumPy scalars or of tiny arrays still go through Python, at 3 to 8 µs each.
- A list of floats gains nothing without LTO: 1.5 ms against 1.3 for 100,000.

## A script's class

A class whose methods mention only modules and other classes, and which keeps nothing mutable, is pickled once, and loaded once in each worker (`_values/packed_classes.py`). Both sides compare all its parts at each use.
`trade.side is Trade.BUY` works only while both are in one pickle, so a class that shares even a string with its value goes the old way. So do enums, abstract classes, and classes whose methods read a variable or call a function of the script.

## Pools

- A call's start, state and pickle were instances of five classes, each named in the task's pickle. They are now `bytes`.
- Dask's task function was shadowed by its own decorator, so it was pickled by value and checked at each call.
- **A graph leaves its workers to the next**, for 20 s, if they have none of the job's modules. Comparing the modules again would let more graphs gain, and was not built. A worker whose settings have changed refuses the next graph's task.
  The first version also refused after any use of `random`, and gained nothing for arrays and frames, whose workers' generators had always changed. It now seeds them afresh.
- joblib's batches are sized by the pace that `f.map` uses, and grow four times a step instead of twice.

## What each change gains

The ranges are those of two or three runs of `breadth.py`.

| Change | Case | Before | After |
|---|---|---|---|
| Outlines, and the native search for handles | `put` of 50,000 dataclasses | 284 to 345 ms | 48 to 62 |
| | `put` of 50,000 dicts | 41 to 87 ms | 23 to 27 |
| Outlines for more layouts | Pickling a named tuple, frozen slots, a dataclass with a date (the machine was up to twice as quick in the second run) | 7.4, 7.1, 6.5 µs | 0.2, 0.3, 0.5 |
| No collection while loading | `get` of 50,000 dataclasses | 134 to 258 ms | 25 to 31 |
| Large `bytes` copied once, into huge pages | 10 MB to a task and back | 23 to 24 ms | 9 to 14 |
| Packed classes | A dataclass as an argument | 498 to 673 µs | 131 |
| Envelopes of `bytes` | `Executor.submit` | 771 to 835 µs | 368 to 450 |
| | `Executor.map` with `chunksize=1000`, a chunk (the standard pool: 557 to 938) | 1,485 to 1,858 µs | 657 to 765 |
| | `Executor.map` of 1 ms sleeps (the standard pool: 1.46 to 1.51) | 1.66 to 1.73 ms | 1.23 to 1.25 |
| Those, and the pace | joblib, 10,000 calls | 151 ms | 77 |
| One pickler for a block's calls | `Executor.map`, the driver's CPU for a dict and a dataclass (the standard pool: 60 to 100) | 450, 1,070 µs | 10, 140 |
| Workers kept | Dask: 11 tasks, an array, a groupby | 267, 987, 1,610 ms | 17, 75, 50 |

`Executor.submit` is now about as quick as at c2763174, and still takes two to three times as long as the standard pool's. Its profile is flat, over three threads of the driver.

## What is left

One whole run of `breadth.py` gave a geometric mean of 7.6 over 97 cases, with other work on tasks and state included. Ten of those cases are new. tenure was slower in seven, of which four concern large modules. These are the other three.

| Case | Ratio | What stands in the way |
|---|---|---|
| `put` of 200 MB | 0.61, and 2.2 and 6.5 in earlier runs, in which only Ray's time was very different | Copying with three threads (the branch `parallel-copy`) took it from 20 to 23 ms to 16 to 20, for twice the CPU time, so it was left out. The checksum is taken in order by one thread, and is probably the limit. |
| `put` of 50,000 dicts | 0.73 | Each key is looked up so that shared objects stay shared. With LTO the pickle alone took 7.0 ms, against 9.1 without. |
| `get` of a 200 MB array | 0.80, and about 3 in earlier runs | It copies nothing, and takes one round trip to the node. It was not profiled. |

No test was removed.
