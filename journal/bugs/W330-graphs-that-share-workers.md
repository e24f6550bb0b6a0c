# W330: a Dask graph saw what an earlier one had left in a module (open)

## How it showed

One graph's tasks stressed a class attribute in a module, and the next graph priced with the stressed value. In another program, a module's loader
under `functools.lru_cache` gave the second graph the old contents of a file that the script had rewritten. Dask's process scheduler gave the base value
and the new contents. The script's own classes did not leak.

## Cause

Dask's process scheduler starts new workers for each graph. Here only a graph with an initializer had its own ([W4](W4-pools-shared-workers.md)).
The others shared workers, whose modules kept their state, as they would under Dask's threads.

## Fix

Every graph has workers of its own (`Pool._begin`), which go when it ends. Dask's process scheduler is the reference.

A job with no modules of its own cannot keep its shared workers, since libraries leaked too. A task set the decimal precision, an environment
variable and the seed of `random`, and the next graph saw all three, where that scheduler showed none.

After 200 graphs in a loop no worker was left, the driver's memory had not grown, and nothing had warned. A persisted result, and handles that a graph's task
had made, could still be read. Graphs inside the tasks of a graph finished on 2 CPUs, and so did one whose caller was killed.

## Cost

**A module's seeded generator now starts again for each graph**, as on Dask's process scheduler. A loop of `compute` that draws from one repeats its draws,
with no error. In one process, under Dask's threads, and here before the fix, it went on from graph to graph. The guide says to pass each task a seed.

Each graph starts workers and imports its libraries, and fills its modules' caches again. These are means of four runs, with 2 CPUs of a busy machine:

| One `compute` | Before | After |
|---|---|---|
| One delayed call | 4 ms | 160 ms |
| The sum of a frame in four parts | 19 ms | 1,280 ms |

The 27 tests nearest to Dask took 63 s, against 55 s before. One of them went from 5 s to 15 s.

## Tests

`test_a_graph_does_not_see_what_an_earlier_graph_left_in_a_module`, and the program "a Dask graph does not see what an earlier one set in a library"
in `tests/test_pools.py`, which is compared with Dask's process scheduler.

## Review

**The fix leaked a worker for each graph whose task left a thread**, even an idle one or a daemon. A worker with threads is not retired unless it is a pool's own,
and only a graph with an initializer counted as such a pool. 36 graphs that each used Dask's threaded scheduler left 36 workers, where there had been one.
Now every graph's worker ends as a process pool's does (`has_this_worker`): it runs its `multiprocessing` finalizers, waits for threads that are not daemons, and exits.
`test_a_graphs_worker_goes_although_its_task_has_left_threads` fails without that. A graph that succeeds now waits for that exit, as `Executor.shutdown` does:
a task's receipt names its node if the worker has threads or finalizers (`graph_waits_for_the_threads`). Other graphs wait for nothing.

These were right: tasks that had run a graph, rebuilt after their node was killed; a persisted array, read after the same loss; and 30 graphs at once
on one CPU, some with graphs inside, which left no worker. Only Dask reached the checksum that the fix removed. On a busy machine the slowest tests of Dask took 30 to 48 s, and one run was stopped unfinished at 65 s. Each of their scripts may take 90 s.

## Review of the test that reports once

`has_left_a_thread_is_rebuilt_on_another_node` is as strict as it was. Its first run still waits until its node is killed, and its comparison is unchanged.
A second run that began before `go_on` used to report again, and that report was taken for the result. The test never counted runs.

## Still open

A loop of `compute` repeats the draws of a module's seeded generator, as [above](#cost).
`graphs_that_draw` in `tests/bugs/test_leftover_cases.py` is expected to fail.

## Outcome

Tried. Graphs with no initializer shared their workers again. `graphs_that_draw` passed, but the first bug was back: the next graph priced with the stressed value, 50 for 100
(`test_a_graph_does_not_see_what_an_earlier_graph_left_in_a_module`). One program needs a module's state to last from graph to graph, and the other needs it not to. Dask's process scheduler stays the reference, so it was undone.
