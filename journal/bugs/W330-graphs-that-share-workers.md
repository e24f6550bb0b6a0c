# W330: a Dask graph sees what an earlier one left in a module (open)

## How it showed

One graph's tasks stressed a class attribute in a module, and the next graph priced with the stressed value. In another program, a module's loader
under `functools.lru_cache` gave the second graph the old contents of a file that the script had rewritten. Dask's process scheduler gave the base value
and the new contents. A module's seeded generator also goes on from graph to graph, where that scheduler starts it again. The script's own classes did not leak.

## Cause

Dask's process scheduler starts new workers for each graph. Here only a graph with an initializer has its own ([W4](W4-pools-shared-workers.md)).
The others share workers, whose modules keep their state, as they would under Dask's threads.

## What was tried

Every graph was given its own workers: `if start.is_stateful or self._inherits` in `Pool._begin`. All three programs then agreed with Dask's process scheduler,
also with a node killed, and the existing tests of Dask that were run still passed.

It was not kept, since it changes a program that is right in one process. A loop of `compute` that draws from a module's seeded generator then repeats its draws,
with no error, as it does on Dask's process scheduler. The two references disagree there, and nobody has reviewed the change.

It is also slow, since each graph starts workers and imports its libraries. These are means of four runs, with 2 CPUs of a busy machine:

| One `compute` | Shared workers | Its own |
|---|---|---|
| One delayed call | 4 ms | 160 ms |
| The sum of a frame in four parts | 19 ms | 1,280 ms |

**That fix is still there to be taken**, if Dask's process scheduler is to be the only reference.

## Tests

`test_a_graph_does_not_see_what_an_earlier_graph_left_in_a_module` is expected to fail. It passed with the change above.
