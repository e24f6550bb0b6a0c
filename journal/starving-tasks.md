# One job, or one kind of task, must not starve the others

The tests are in `tests/test_starvation.py`. Seven came to us as failures. The others are what we found by asking
what else had the same cause.

| Symptom | Cause | Now |
|---|---|---|
| One job's nested tasks waited behind 5,000 of another's. | A node had one ready queue for each kind of need, whichever job's worker had submitted to it. | Queues are keyed by job, then by needs. The job with the least outstanding for its weight goes first. |
| 24,000 tasks that each asked for a different amount of memory took quadratic time. | Each amount had a queue, and each round visited all of them. | Amounts that agree in their four leading bits share a queue. Tasks that no node fits are parked until one joins. |
| A short task that fitted only a new node waited for ever. | A preference, for nodes with a worker ready, was used as a filter. | If no preferred node could run a task, all the others are considered. |
| 200 blocked tasks of one job kept another off idle CPUs. | The limit on workers was the node's, and went to whoever came first. | A crowded node divides it between its jobs. |
| Tasks with `num_cpus=0` started thousands of workers. | They were exempt from the limit, as tasks that a blocked one might be waiting for. | They count against the limit. |
| A stream of narrow tasks starved a wide one. | A node never had four CPUs free at once. | A reservation, described below. |
| A task failed on a small store, though another node's fitted it. | `ObjectStoreFullError` was final. | The task is placed again, on a node whose store is large enough. |

## A rebuild that needs what its reader holds

A task that is blocked in `get` gives its CPU back, but keeps its memory and custom resources. If the value is lost,
and its rebuild needs the only licence, each waits for the other.

| Option | Why not |
|---|---|
| A blocked task gives back everything. | An unrelated task could then use the licence while its holder still has it checked out. |
| Kill the reader, and run it again afterwards. | It repeats side effects and work, and the reader's own results die with it. |
| Detect the cycle. | It may pass through any number of owners and nodes, so that needs a new distributed protocol. |

We chose **priority inheritance**, because most of it was there. A blocked task already raises the rank of whatever it
waits for, through any number of owners. That rank now also says "a holder of resources is waiting for this", and such
a task may use what *blocked* tasks hold on its node. Running tasks' resources are never shared.

The price is that it may use what another blocked task holds, and not only its own reader. Tracking which would need
the whole wait-for graph. A reader that wakes while the rebuild still runs also overlaps with it.

## Wide tasks

Holding CPUs for a wide task until it fits would idle three CPUs for as long as the longest task runs. Never holding
them starves it. Batch schedulers solve that with run-time estimates, which we lack. So a node holds free resources
for 250 ms, backfills if that was not enough, and holds again for as long as the task has waited so far. The hold
therefore grows until it outlasts the narrow tasks. Only one task has a reservation at a time.

We built no alternative to either design, so there are no figures to compare.
