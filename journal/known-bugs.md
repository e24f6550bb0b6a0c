# Limits that were bugs

Each was listed in `docs/guarantees.md`. Each fix has a test that failed without it.

## A recursive cancel took other tasks' calls

The node took every call of a worker for its running task's, so a thread that an earlier task had left lost its
tasks. Only the worker knows which thread called, so each `Submit` now says whether it is the task's.

| Whose calls are the task's | |
|---|---|
| The main thread's | Misses a task that submits from a pool of threads. |
| Those of threads that were not there when it began | Costs a list for each task, and takes the threads that an old thread starts. |
| **Those of threads that descend from it** | Python records no parent, so a worker wraps `Thread.start`. |

A pool that outlives its task stays that task's. That errs toward running a task, which promise 5 allows.

## Workers that died as they started used up retries

Three in a row counted as a death under the task. A node that could start none also looked idle, so it drew
the retry back to itself. Now the attempt ends in `NoWorker`, and its owner's node sends that runner only what no
other could run. If there is no other, the fourth such ending is a `WorkerStartError`, whatever `max_retries` says.
Waiting with a warning, as for a task that fits nowhere, would hang a job whose own `runtime_env` is at fault.
Of several such nodes, only the one that failed longest ago is tried: [the audit](audit.md#the-third-audit) found tasks
failing on one that was broken for good, beside one that had recovered.

## Broken nodes failed a task while a sound one restarted

Its four tries took under a second, so a restart could cost an answer. And the contract does not list `WorkerStartError`,
so that is now a `WorkerCrashedError`.

| When to give up (reasoned; only the last was built) | |
|---|---|
| Never | Hangs a job whose `runtime_env` is at fault. |
| After a fixed wait | Either too short for a reboot, or too long for a typing mistake. |
| **At once, unless a node that fits has left in the last 5 minutes, and was not known to be broken** | The roster keeps the dead, so a driver that starts during the restart knows too. |

Meanwhile a broken node is tried once a second, and the driver is warned at once of what the error would say. The price:
on a cluster that has just lost a node, a bad `runtime_env` gives that warning, and the error up to 5 minutes later.
The audit's judge had excused this error, and tasks that never ran, after a restart of every node. It no longer does.

## What a task started outlived a killed fork server

| Who kills the worker's process group | |
|---|---|
| The node, by its number | The number may be another's by then. A pidfd is safe, but needs Linux 6.9. Neither helps if the node is dead too. |
| The worker, on a parent-death signal that it catches | A task can replace the handler, and whoever kills by name kills the workers too. |
| **The kernel** | The fork server holds both ends of a pipe that is set to send the group `SIGKILL` when either closes. Two descriptors a worker. |

A process that leaves the group, as a daemon does, is still left alone.

## `nodes()` in a task looked for the secret as a command does

So a job that set `HOME` made itself a new secret, and one that set `TENURE_ADDRESS` asked another cluster. The node
now hands both to each worker in a nameless file. To set `TENURE_TOKEN` for workers would be shorter, but would put
a secret that was kept in a file into every dump of a task's variables.

## An exception whose attributes raise killed its worker

`args` was the one reported. A `__getattr__` that raises `KeyError` did it too, since `traceback` looks for `__notes__`.
The arguments and the traceback are now read from `BaseException`'s own slots, and formatting has a fallback.

## A `get` of several could outlast an owner

With one result in hand it waited for the rest, perhaps for ever. The contract says that reads fail within 10 s
"even where a copy of the bytes is at hand". A verdict would reach the reader, but a worker's death and a silence
with no head would not. So such a `get` asks each owner about one result, once a second, and all three come by the
path that they take for any read. A `get` that ends sooner, or reads only its caller's results, sends nothing.

## A view kept a whole store

The store is one file, which lasts as long as any mapping of it. A node that stops now punches out all that its
driver has not pinned. It does not punch out each view as it goes later: a child that was forked since may be
reading it, and there is no node left to count that.

## A loan could lapse though its driver came back

A driver that returned from its verdict retained what nodes had been *listed* for. A handle that had gone out in an
attempt, and from there to another job, had no listing, and was freed after the slack. We had listed this as a limit, by
reasoning alone. A script reproduced it, and the cure is shorter than what it replaced: the driver retains whatever is in its
slack. The simulator had excused every loss of anything that a driver made before its verdict. That excuse is now gone.

## A small output was refused after the disk had room again

Found by the audit, seed 521. A disk that fails a write is believed full for a second. A large output waits three for room,
but a small one is refused at once, and its four tries took a few milliseconds. Its task now rests a second between tries.

## The digest does not see a dict's order: left, and later fixed

The reasoning below missed that a program can read a dict's keys before a rebuild and its values after it. See
[canonical-forms](canonical-forms.md).

A deterministic task's dict could come back in another order only if the order came from addresses, as when it
is filled from a set of plain objects. That varies from one call to the next, even under one hash seed. To
see order would make that a false alarm, which breaks promise 1. The two dicts are equal, so promise 5 holds, and
a task that turns the order into a different value is caught by its own digest.
