# Batches: `f.map`

## The problem

A million trades in 100 scenarios are 100 million results. As tasks, they would cost the driver a call and a table entry each. The design asked for parts whose sizes come from measured times,
for handles on items and on a reduction, for the caller's state to be fixed at the call, and for no idle cores with uneven items.

All figures are from `acceptance/batches.py`, on four cores of a busy 32-core machine, with a native module built without LTO. The driver, the head, the nodes and the workers shared those four cores.

## Who decides a part's size

| Option | What became of it |
|---|---|
| A thread in the caller probes, and then submits the rest | Reasoned about, and not built. `reduce` and `batch[i]` would have to wait for the probes, since a handle cannot exist before its task. A task's batch would need a thread, and would be cut differently in each run. A run of slow items inside one part would still occupy one core. |
| A part stops when its time is up, and returns what it has | Not built for `f.map`, since its rebuild would stop elsewhere. `Executor.map` does this, because its results are never verified. |
| Every n-th item goes to one part | Not built. It spreads slow runs, but `values()` would need all parts at once. |
| **Everything is submitted at the call, and a long part gives its remaining items to child tasks** | Built. The part waits for its children and returns all the values, so its value does not depend on whether it split. |

So times are used twice. Each part reports its time, outside its digest, and the driver cuts the function's later batches by those that it has read. A running part measures itself every 50 ms.

A split makes the parent's worker wait, and so starts more workers. It must happen only if a CPU would otherwise idle. The head knows that only at a heartbeat, and is on no task's path. So the worker's node asks the
task's submitter whether any of its tasks is waiting (`node/hints.rs`). The worker gets the last answer at once, and never waits for another node.

Children submit the caller's own pickle of the function. If the worker pickled it again, it would be their caller, and a cache that it had filled would raise `StateError` depending on timing.
The first version did pickle the *items* again. That would part a class attribute from the global that it is, so children now get the part's own inputs and a range.

The share of 8 CPUs' time that was used, for 80 s of sleeping among 100,000 empty items:

| Slow items | 1 node of 8 | 2 of 4 | 8 of 1 |
|---|---|---|---|
| 800 together at the start | 0.98 | 0.96 | 0.96 |
| In the middle | 0.97 | 0.97 | 0.96 |
| At the end | 0.98 | 0.96 | 0.97 |
| Scattered | 0.98 | 0.98 | 0.97 |
| 4,000 alone, sorted, with a heavy tail | 0.97 | 0.96 | 0.97 |

Without splitting, the first three rows would have a part of at least 400 slow items, which allows at most 0.25. That is arithmetic, and was not run.

## No value may depend on the parts

- **`reduce`** combines aligned blocks of a power of two, wherever the parts are cut. A test compares the whole tree for 36 pairs of a length and a size.
- **A fixed argument that items change**, such as a generator, would give each part's items other values than tasks get. An error would refuse harmless caches, and a copy for every item would cost the speed.
  So the part watches those arguments, and gives each item a copy only once it has seen a change.
- **A handle among the items** is an input of the task, and its failure fails the task. So a part has only one handle in each column. Reading them with `get` in the task would allow larger parts, but would block a worker for each part.
- **`timeout` and `retry_exceptions`** are about tasks, so with them each item is a task.
- **Objects that items or values share** are in [items kept apart](items-apart.md).

## Speed

Millions of items a second, from `map` to the last value. The first map of a function has parts of 1,024, and later ones up to 8,192.

| Step | Floats, first | Floats, later | Dataclasses | 1,000 floats |
|---|---|---|---|---|
| First version | 1.2 | 2.6 to 3.6 | 0.10 to 0.14 | 0.06 |
| No class among a part's own arguments, and plain items stored as bytes; the pickler decides once for each class | 1.4 | 3.2 to 4.5 | 0.33 to 0.42 | 0.11 |

The pickler's search for special cases took 0.58 s of the 1.2 s that a profiled `map` spent submitting 1,954 parts, because each part's arguments named nine classes and functions.

## Memory

Equal pieces of items are stored once, by checksum. Part sizes are powers of two so that the pieces recur. A million tuples in 100 scenarios were summed with 0.49 GB in the driver.
Reading all 100 million values raised its peak resident size to 2.31 GB. That figure counts each cached copy in its store twice, for the mapping that wrote it and the one that read it.
With each page counted once it is 1.38 GB, and the benchmark now prints both. The runtime was not changed for this.

## `Executor.map`

It cannot be `f.map`, since its calls need the pool's workers, initializer and limit, and must be cancellable. It shares the measuring, the loop and the carrying of errors.

| Case, 4 workers | Ours | `ProcessPoolExecutor` |
|---|---|---|
| 20,000 empty calls | 0.033 s | 2.96 s |
| 100 empty calls | 0.005 s | 0.013 s |
| 40 calls of 0.1 s among 10,000 empty ones | 1.16 s | 2.76 s |
| 4,000 calls of 1 ms | 1.29 s | 1.22 s |
| 100,000 empty calls, `chunksize=1000` | 0.099 s | 0.051 s |

A generator's items are not grouped, since it may wait for earlier calls or change what it has yielded.

## Tests that changed

`test_calls_run_on_the_nodes_with_the_options_given` counted 100 tasks for a `map` of 100 calls. It now also submits 100 calls one by one, and still expects 100 tasks. No test was removed.
