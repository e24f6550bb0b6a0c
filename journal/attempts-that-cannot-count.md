# Attempts that cannot count

tenure discarded such an attempt's value and let everything else that it did stand. Eight finds came of that.
[The design page](../docs/design/attempts.md#attempts-that-cannot-count) has the rules. This page has the choices.

## One test for every effect

`allows_effect` is asked before a file is published, a task is cancelled or an actor is used. An attempt that fails it is killed.

| Choice | Why |
|---|---|
| A refused attempt is killed, and its file is not merely skipped. | The task would go on as if it had published, and might write a marker that makes its retry skip the file. |
| A misled attempt may still submit, and its children inherit the mark. | Killing it at its next submission was built first. In two of 800 simulated runs that killed a worker whose `wait` had only presumed a loss, and it would also end the threads of earlier tasks. |
| A confined attempt's `tenure.output` waits for a fresh lease, and not for a round trip. | A submitter starts no other attempt while the lease is fresh. A round trip would make a task with many small files slow behind a distant driver. |
| An ordinary attempt that has only lost is left to finish. | Killing it too was landed first, and [lost a file](bugs/throttle-1-a-beaten-attempt-is-killed-half-way.md). |
| It asks on entering the block too. | An attempt that waited behind a cut with a whole draft would keep its confined replacement from publishing. |
| A reader of a task that was given up is shown the error if it provably outlives that task. | The review proposed to kill every such reader. A task that got the handle from a `Queue` would then be killed at every try. |

In the same runs as below, a small `tenure.output` on a memory disk took 0.7 to 1.2 ms, where it had taken 0.4 ms. That includes other changes of the same day.

**What is left.** A pause between the node's answer and the rename can still publish late, as can a nested attempt for about a second at each level, or
while word of its ancestor's loss is behind a backlog. Such a file is a deterministic task's own, and holds no fallback. A process that a task has forked
or started does not ask, and nor does a thread of an earlier task.

## Following a value that may differ

A follower that acts could be killed at its first effect, but that would repeat a task with no fault. It could wait there, but a plain write
does not go through tenure. So no task follows outputs that may differ: those of a task that has `keep=True`, has submitted anything, or has used
the runtime in a way that depends on timing. Outputs that are kept only for their types or their libraries are still followed, since their task is deterministic.

On four CPUs of a busy machine, in three alternate runs, a step of a chain took this long. Plain chains and floods of independent calls did not change beyond the noise.

| Steps with `keep=True` | Before | After |
|---|---|---|
| A small value | 15 to 36 µs | 63 to 139 µs |
| An array of 80 kB | 112 to 129 µs | 154 to 325 µs |

Between machines each step also waits for its second copy, which was not timed.

## Random numbers of children

A child's stream follows from its place among its parent's calls. Threads, the splitting of a batch and a warm cache each change that place.

| Way | Why it was not kept |
|---|---|
| Keep a parent whose threads or items submit. | It was built. It keeps parents whose children never draw, and misses the warm cache. |
| Number a child by its function and arguments. | Arguments contain handles, which differ between attempts, and equal calls from two threads still change places. |
| Number the calls of a cached function apart. | A hand-written memo has no boundary that the worker sees. |

So a child reports that it has drawn, and its parent's worker is doubted from then on. That also keeps a parent whose calls have a fixed order, which is the cost of having one rule.
