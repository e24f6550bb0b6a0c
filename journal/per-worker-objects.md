# Per-worker objects

## The problem

A calibrated QuantLib model cannot be pickled, so each task built its own. A cache in the worker is not enough. Tasks run in the order of submission, so each of 8 CPUs would still build each of 16 models.

## The handle

Its value names a second stored value, which has the builder and its arguments. So a task that finds the object built loads almost nothing, and holds, lineage and rebuilds are those of `put`.

The cache's key has the groups of the call's state and surroundings, and a digest of the builder as the task sees it. Without the digest, a global of the script that changed between two calls would reach a fresh worker's build, and not a cached one.
A builder that leaves a library's settings changed is refused, since only the task that happened to build would see them.

**A late import moved the date under a model.** The example failed with "missing fixing" in the task that wrote Parquet. A worker repeats an import with the settings of its own time, so importing pyarrow set QuantLib's date to today and back,
and every cached curve was bootstrapped again. That could as well have changed last bits in silence. Now the date stays for libraries that are known not to use it, and the cache is dropped before the runtime changes it for any other.

## Dropping

A worker cannot hold the handle, or it would never be freed. Taking a hold by name now and then was rejected, since thousands of such brief holds could overlap for good. A message from the owner's sweep would put work on the path of every free.
So a worker that has objects asks its node every 2 s, and that asks the owner (`node/hints.rs`). A wrong answer only costs a build.

## Routing

| Option | Why not |
|---|---|
| A group of workers for each object | Each object would cost a process and its imports. |
| A lane for each object | A follower's outputs are void if its leader fails, so unrelated tasks would run twice. |
| Treat the object as a large input | Locality chooses a node, and a node has many workers. |

None of those was built. The submitter keeps a queue for each object, and sends a node as many of its tasks at once as it has workers with that object (`policy/affinities.rs`). The runner gives each to such a worker (`runner/affinity.rs`).

The time for 16 objects of 1 s, each with 200 items of 5 ms, on 8 CPUs, over that of a run with no repeated builds. The tasks sleep, on four cores of a busy machine. Each range is over three ways of submitting.

| Step | 1 node of 8 | 2 of 4 | 8 of 1 |
|---|---|---|---|
| No routing, by arithmetic | 4.5 | 4.5 | 4.5 |
| Queues, and idle CPUs help when the queue would outlast a build | 1.13 to 1.33 | 1.22 to 1.77 | 1.84 to 2.20 |
| Objects with workers go first; no backlog while a CPU is free; idle CPUs wait while new objects keep coming | 1.25 to 1.43 | 1.10 to 1.51 | 1.52 to 1.82 |
| A lent CPU counts only after 200 ms; a new object is expected to be like the last | 1.13 to 1.16 | 1.13 to 1.19 | 1.07 to 1.10 |

The third row was a wrong guess. A trace of who built what then showed 12 builds starting at once on 8 CPUs: each build began with a `get`, lent its CPU for a moment, and so let in another. After the last step, the trace shows exactly 16 builds.
What remains is 1 to 2 ms between a worker's tasks, since the next is sent only when one ends. A backlog for each worker would hide that, but the runner would have to be told how many workers an object may have.

A build's time was first taken as the first task's, less that of later ones. An unusually long first task then delayed help (clients-21), so workers now report it.

## With the real QuantLib

`batches.py quantlib` prices 300 swaptions in 16 scenarios, against one task for each scenario. With eight cores to itself, on a machine with other work, its ratios were 1.08, 0.92 and 1.08, for a goal of 1.2.

It was first run on four cores that other work was also using, at a load of 64 on the machine.
With 8 CPUs the ratios were 1.37, 1.09 and 1.25, and with 4 they were 1.67, 1.50 and 1.20. The prices were equal bit for bit. Two more runs with 8 CPUs took 1.8 times as long, with 19 and 18 builds, and 1.25 to 1.3 times the workers' CPU time.
So few builds are repeated. The likely cost on busy cores is the round trip after each of up to 2,400 short parts.

## In the simulator

The simulator's tasks have no affinities. In one trial, three quarters of its templates were given one, for 600 seeds. Seven seeds failed, all because a ready task waited 5 to 21 s while a node had room. Some of that is the intended wait for a build.
One possible cause was mended afterwards: tasks with different needs shared an object's queue. Those seeds were neither traced nor run again.
