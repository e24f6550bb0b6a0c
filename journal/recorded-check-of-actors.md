# A recorded check of actors and hand-over

The rules of actors were redesigned: a call ends only with its answer or its process, code with state sees no provisional error, and attempts are fenced at the actor.
Hand-over was new. Both had met faults only in the simulator and in their authors' tests. This check was written by somebody who wrote neither.

**No run gave a wrong value, or lost a result, a call or a queue's item. Limits of time were missed in most runs.**

## What was added

[The list of promises](../check/PROMISES.md) has new rules from A9 on, and V1. [The check](../check/README.md) has new themes for them, on its existing cluster of a head, six nodes and three drivers.
A counter records each call as it starts, and each answer names its process and count. Drivers, tasks up to three deep and a restarting actor call it.
The tasks and the counter keep a fallback for any error, as careless code would, and record what they were shown.

The judge can fail. It refuses a forged record for each new rule. And `handing_nodes` was played once with hand-over turned off, on seed 53005: V1 broke 24 times.

## Every run

These ran at fe79a14f. Two ran at once on four cores, of a machine with 32 cores and a load of 90 to 135. In one run, five of the six nodes did nothing for the first 10 s.

| Theme | Seed | Faults | Workers killed | Calls of actors | Checks of handed handles | Broken |
|---|---|---|---|---|---|---|
| `feature_mix` | 53000 | 12 | 5 | 1,968 | | A dead name (B1, U1, U3, C4, C11, C30). D4 3 times, up to 26 s. |
| `actors_nodes` | 53001 | 12 | 17 | 2,543 | | D4 3 times, up to 15 s. D8 at first. |
| `actors_nodes` | 53003 | 15 | 16 | 4,767 | | D8 at first. |
| `actors_headless` | 53002 | 15 | 12 | 3,394 | | D4 4 times, up to 10 s. D5 once, with 11 s. |
| `actors_headless` | 53003 | 15 | 10 | 2,362 | | D4 twice, up to 18 s. |
| `actors_headless` | 53004 | 16 | 12 | 4,155 | | D4 3 times, up to 17 s. |
| `actors_drivers` | 53002 | 9 | 9 | 3,816 | | D4 twice, up to 5.4 s. |
| `actors_drivers` | 53003 | 10 | 7 | 3,648 | | D4 twice, up to 12 s. |
| `handing_nodes` | 53001 | 21 | 30 | | 165 | D4 once, with 23 s. |
| `handing_nodes` | 53003 | 18 | 34 | | 150 | Nothing |
| `handing_nodes` | 53004 | 14 | 33 | | 131 | D4 once, with 11 s. D8 once. |
| `handing_headless` | 53002 | 13 | 17 | | 201 | D4 twice, up to 6.5 s. |
| `spot_waves` | 53002 | 14 | 0 | | 225 | D4 3 times, up to 15 s. |
| `spot_waves` | 53004 | 15 | 0 | | 211 | Nothing |

Counters restarted in 41 cases. There were 244 changes of attempt or queues to judge for fencing, 137 withdrawn calls and 149 provisional errors that were read again.
In 142 checks the worker that had handed the handles over was dead before the read began. Only 11 tries that raised were far enough from a fault to judge A13.

## What broke

- **Tasks waited beside nodes that looked idle (D4, D5).** This was not traced, and is [known-68](../docs/known-issues.md#waits-and-repeats-after-a-fault). The judge counts a node that is still starting a worker as idle, so the load may explain it.
  With seeds 53001 and 53002 the new tasks did not yet record that they held a CPU, so those counts are too high.
- **A drain ran out of time (D8), in `handing_nodes` 53004.** A parent on that node was waiting for children that ran again and again, since their workers were being killed. One read in that run took 56 s. Its value was right.
- **Two drains waited for a live actor, and ended with status 1.** The manual said so, and the judge knew that excuse only for a sleeping task. It was given the actor's after those runs.
- **A dead name goes on saying that its loss is not confirmed (record-51).** A driver loaded a pickled handle while its owner was silent, and the owner had already dropped the result. 23 s after the owner's return, a read still raised the provisional `OwnerLostError`, where `ObjectFreedError` is the truth.
  [The guarantees](../docs/guarantees.md#the-exceptions) describe this, `tests/references/test_handles.py` demands it, and the error's remedy works. The judge still refuses it.
  The cause is that `load_again_if_unanswered` keeps the old handle when the new load is refused.

## A second reading of two changes to the judge

Both were made after runs had failed. They were read, and not run, by the author of hand-over and of the moving of actors, who had not written them.

- **A drain may wait for an actor (D8).** This was right at fe79a14f, where the manual said so. It is narrow: the actor must have lived on that node, and been held, for all 30 s, and a forged record shows that a dead one is no excuse.
  **Since b6e7c994 it is too loose.** An actor with a restart left must now move, and the counters here have any number. So the judge would excuse a move that never happened, in the older `feature_` themes too. The patch below withdraws that, and should be applied before the next run.
- **A task that says that it is working keeps its node from looking idle (D4, D5).** This is right, since such a task holds a CPU, and the older themes have no such record. It is a little less strict than it could be: each record counts for 1.5 s, however short the work.
  A node must then be idle for up to 6.5 s, and not 5, before it is blamed. Recording the true length would close that gap.

Neither changes how a value, a loss or the order of calls is judged.

## Ordinary programs with hand-over

37 programs each ran twice on one node, once with the returning worker killed as soon as its value was read. They returned handles in sets, keys, closures, dataclasses and arrays of objects.
Others returned batches, a stream's items, a chain of 1,500, 5,000 pending tasks, random values that the task had already read, and children that had failed, were cancelled or had the task's changed globals.
Without the kill, all were right. With it, 34 were.

- The other three raised `OwnerLostError` or `ActorDiedError`. Each needed an actor that the task had created, or an unfinished call. The guide had not said that this holds for a call of somebody else's actor, and now does.
- A pending child that raises, writes a file or calls an actor took 28 s after the kill, and not 1 s. That is [twins-52](../docs/known-issues.md#after-a-hand-over).

A queue lost no item when its blocked reader was killed, cancelled, or cancelled by force.

## How tests know that a process is running

c282e66c makes `is_running` false for the id of a thread, and for a process that carries the mark of another pytest process. From reading, no test became less strict.
A process keeps its id as the leader of its threads, no test passes a thread's id, and only `conftest.py` sets a mark. A process that has no mark, or cannot be read, still counts as running.
The function does not compare start times. So a later child of the same pytest process can still pass for a dead one, as it could before.

## Not tried

**The check was not repeated on a later commit**, since the machine was needed for the full tests. So it says nothing of b6e7c994, with which a drain moves actors and a generator's items are handed over.
Both were added later, as the theme `actors_drains`, the rule A15 and one more move. The judge's excuse for a drain that waits for an actor with a restart left was withdrawn then.

The check has no threaded actors, no actors that lend resources, no standby heads under these loads, and no driver that is declared dead while tasks call its actors. Only one run had that for a driver's own calls.

## With stretches, on an overloaded machine

Six themes ran with seed 8801 on 4344fddd, on four cores at a load of 100 to 200. No value was wrong. Every theme had a finding, and none of those about time was traced, so the check must be repeated on a quiet machine.

| Finding | Themes | What is known |
|---|---|---|
| D29: a node ran one task beyond its CPUs. | `nodes`, `flapping`, `drains`, `programs` | [A small job](small-jobs.md) may now do that. The promise and its judge were changed afterwards, and nobody else has checked that change. |
| A handle that was unpickled in a silence went on failing. | `stalls` | It looks like record-51. |
| D4: tasks waited up to 27 s beside an idle node. | `programs`, `stalls`, `spot_waves` | Not traced |
| D8: two drains ended with 1, and a node was killed by a signal that came as it started. | `spot_waves` | Not traced |
| D9: a try overran its time limit, and a task with a limit of 0.5 s timed out twice. | `flapping`, `drains` | Not traced |

A separate program checked about 3,700 reads of uneven chains, with and without kills, pauses, drains and cancels. All were right, and no step ran twice without a fault.
After its run with pauses of the driver, the stores were not empty within 45 s. That was not traced either. Bundles had not landed yet.
