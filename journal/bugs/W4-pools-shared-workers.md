# W4: one pool's initializer governed another pool's calls

## How it showed

A base run that followed a stressed one got the stressed run's environment and decimal precision. Two live executors ran each
other's initializers again at every turn, so a seeded generator gave one path ten times. Two joblib runs under one
configuration swapped initializers half-way.

## Cause

All of a job's tasks shared its workers, and a worker remembered only which initializer had run last. Nothing can undo an
initializer. joblib also gives one backend object to every `Parallel` under a configuration, and the backend kept the pool.

## Fix

A template may name a `WorkerGroup`. A worker is started for one group and is never given a task of another, whether it is idle,
has a line, or runs a chain. Every Executor has a group, because calls leave state behind as initializers do. So has each `Parallel`
that has an initializer, and each Dask graph ([W330](W330-graphs-that-share-workers.md)). Each `Parallel` gets its own copy of the backend.

When the pool ends or is collected, `EndGroup` goes to the nodes that its process has used. They retire the group's idle workers. Such a
worker runs its `multiprocessing` finalizers and waits for its threads, as a process pool's does, and its node inherits the
results that it owns. Until then an idle one is kept, unless its node is crowded.

`shutdown` waits for those threads (W4b). W4c is about the worker that replaces a lost one.

## Tests

In `tests/bugs`: `initializer_of_one_that_has_ended`, `two_executors_take_turns` and `two_joblib_runs`. `tests/test_pools.py` runs
programs with the standard pools and with ours and compares what they print, also with a node killed. It checks too that a pool's
workers run no other task, and that they exit and leave their results. No test was replaced.

## Cost

The protocol changes: `Template.group`, `Request::EndGroup` and `Message::EndGroup`. Each such pool starts new workers, which import
their libraries again.

Measured once, on a loaded machine with 2 CPUs, and with a less optimised build than before. The figures include W5 and H7:

| Executor | Before | After |
|---|---|---|
| A new one, with one call | 6 ms | 72 ms |
| A call of `abs` | 0.18 ms | 0.31 ms |
| A call of a script's function that uses a dataclass | 0.55 ms | 0.85 ms |
| A call that reads a global of 32 MiB | 33 ms | 19 ms |

## Review

An independent search. Executors with seeding initializers: one beside a busy pool and ordinary tasks, twenty at once on three CPUs, and with a worker or a node killed. Only the last differed. See W4c and W4d.
