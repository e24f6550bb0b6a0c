# Spot nodes and notices

A node with `--spot` may be taken away at short notice. Its tasks [hand over](handing-over.md) their handles. This page has the other decisions.

## What keeps off spot nodes

A lost parent takes its children's work along, and a lost actor or `Executor(1)` its state. So they prefer the nodes that last.

| Option | Why not |
|---|---|
| Always wait for a node that lasts | In a recursion every task is a parent, so a fleet of a hundred would run on its one lasting node. Actors would wait for ever. |
| Never wait | A burst of parents finds the lasting CPUs taken for the few milliseconds until the first ones block. |
| Each task waits a second | A job with few tasks in flight would pay that for every task. |

So each function has 2 s of waiting in every 20, which bounds the cost at a tenth. A parent is known by the name `remote` in its code, since its first call matters most.
One that submits through a helper is reported by the spot node that first runs it. A retry does not yet reuse its first attempt's finished children.

## An actor in a drain

An actor with `max_restarts=1` died at its second notice. Now one that has a restart left is moved as soon as another node could run it, and that is not counted.
Waiting for the end of the notice would keep its state a little longer, but would cut off a call, and `tenure drain` has no end. An actor with no restart left is never moved, since its program has not agreed to lose its state.
An actor that runs several calls at once takes calls until it is idle, because one of them may wait for a later one.

## An `Executor(1)` in a drain

A draining node refused its calls, which broke the pool at once. Now the node goes on taking them, and the drain waits for the pool as it does for an actor.
After a signal it waits for four fifths of its time, so that the worker's finalizers still run.

**The rest is a limit.** The state is a process's memory, with its open files, locks and native libraries' data, and the program has given no way to make it again.
Running the earlier calls again would repeat their side effects, and may give another state. So if the machine goes before the pool ends, the pool raises `BrokenProcessPool`, as the standard one does.

## Heirs, pools and idle workers

- A drain's heirs are the nodes that last, unless over four nodes are leaving for each. One link could not take a whole wave's results within the notice.
- An `Executor` with no `max_workers`, and joblib with `n_jobs=-1`, count the CPUs again each second. They ask their own node, so that a silent head cannot stall them.
- A worker keeps freed memory so that its next task need not fault it in again. It gives that back after three idle seconds.
