# Slow imports

`shapes.py imports` runs 30 jobs of 100 ms tasks on 8 nodes of 4 CPUs. Their library takes 2 s to import, and holds 40 MiB.
The limit is 62 s. Imports and tasks sleep, and the machine was shared with other work, so **times are only indications**.
Each figure is one run. Memory is the proportional set size of all that the nodes started, sampled every 2 s.

| | Seconds | Imports | Peak memory |
|---|---|---|---|
| Before | unfinished after 200 | | |
| Imports timed | 71.6, 71.5 | 162, 160 | 4.5, 4.2 GiB; 3.1 to 3.5 GiB from about 12 s on |
| The same, with a library that the drivers send | 71.6 | 160 | 3.9 GiB |
| `--preload` | 61.5, 62.3 | 8 | 1.0 GiB |
| A twentieth of the work (limit 5 s): before | 27.1 | 353 | 8.9 GiB |
| A twentieth of the work: imports timed | 14.0 | 141 | 4.6 GiB |

With `--preload` the nodes begin to import before the clock starts.

## Why it never settled

We expected the allocator to have cured this, since it keeps each job on a few nodes. It had not. Reading the code gave
three causes, which we fixed together and did not measure apart.

- **An import looked like a long task.** The head plans round tasks that have run for a second, so it moved jobs to other
  nodes, where they imported again.
- **A job took whichever CPU came free**, so it came to have a worker for each CPU of each of its nodes.
- **A job with a small share lost its worker while it paid for it.** Two seconds of imports put it so far ahead that the
  worker was retired before its next turn.

## Timing imports

A worker tells its node when an import begins and ends. Timing only the loading of a function would miss an `import` inside
a task. Comparing a worker's first task with its later ones gives an answer only after the head has acted.

That time does not make a task long. A job that would need another worker lets the others get ahead by four times that time
first, unless the CPU would go idle. And a job with queued tasks keeps its last worker. We tried no factor but four.

Two refinements were built and taken out.

| | Result | Commit |
|---|---|---|
| Count the fork and the setup too, and start one worker at a time until the first has been measured | 143 imports, but the same 71.6 s and 4.3 GiB. With `arrivals`, 96 s against 99. | 1aa29b6 |
| Retire at once the spare workers of a job that the head has moved elsewhere | 73.2 s and 4.0 GiB, which is within the spread of the runs without it | 8d20e7f |

## Preloading

A fork copies one thread, and shares open files. So after each module the fork server forks once, and looks at what is left.

| Import | Left after a fork | Preloaded |
|---|---|---|
| NumPy, with 4 OpenBLAS threads | nothing: OpenBLAS ends them at a fork | yes |
| PyArrow, and so pandas | jemalloc's background thread | yes: jemalloc handles forks |
| scikit-learn with SciPy | the same, and three more random generators than NumPy alone | yes |
| Polars | jemalloc's threads, and one of its own | no |

Refusing a module that makes a random generator would thus refuse scikit-learn. Seeding all generators afresh would change
those that were given a seed. So the fork server notes which ones took their seed from the system, and workers seed only those.

A job may have its own version of any module that a preloaded one imported. Removing that module from `sys.modules` would
leave the others bound to the node's version, so the worker restarts instead. It asks the driver before it acts on any
order, since only then can it still restart. A module that the driver sends is kept if its digest is the preloaded one's.
Otherwise `tenure up --preload` would do nothing for the project in which it is run.

## Forking a job's workers after its imports: not built

Of the 160 imports in one run, 79 were a job's first on a node. A fork server for each job and node would still make those,
so it could save half at most: 5 s of 72. It would save nothing at all if the server had to import beside the first
worker, which is how it would stay free of what tasks do.

The larger gain is from sharing an import between jobs, and that cannot be made safe without the user's word. No check
finds a module that records its process id, draws a random name, or reads the current directory as it is imported.

## What is still short

- **Memory without `--preload` peaks at about half of what it was**, and not a third. The peak is in the first 12 s, and 24 of the
  first 32 imports are second workers of a job on a node, started while the cluster was still idle.
- **Jobs that keep arriving are moved too often.** `arrivals` has 120 jobs, and takes 99 s and 9.8 GiB, with 586 imports. One import
  for each job would make its limit 67.5 s. Jobs came to 297 pairs of job and node, because the head does not know what a move costs.
- A job's demand still assumes that a worker starts in 10 ms, so a job that is about to end spreads to nodes that come free.
  In one run 67 of the 160 imports came after 56 s.

## A test that failed under load

`does_not_pay_for_a_slow_import_twice` failed in 5 runs of 12 with six copies on three cores. The neighbour's window holds one 5 ms task beyond the one that runs.
If its refill is later than that, the node sees no other job that wants the CPU, and starts a second worker, as [the documents](../docs/sharing.md#slow-imports) say.
Pausing the neighbour's driver for 40 ms gave the second import in 6 runs of 6. Raising the priority of the driver and the node did not prevent it under load.

So the test depends on a round trip of 5 ms. It is unchanged, but now runs alone, where it passed 14 runs of 14. The node still pays for that import after
such a delay. Making it wait would leave CPUs idle beside a job that only sends a task now and then.
