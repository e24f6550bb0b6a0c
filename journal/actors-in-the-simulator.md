# Actors and dormant tasks in the main simulator

## The problem

Actors had a simulator of their own, of 1,515 lines. It had no disks, no drains, no full stores and no nested reads, and none of the main oracle's checks.
Its own checks were loose. Any earlier verdict on a node excused a failed call or a second process under a name, nothing required a refusal at a fence, and no check had been seen to fail. Dormant tasks were in no simulator.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is a call to the oracle? | A task whose every run gives another value, and whose lineage includes its actor | A record of its own. The checks of holds, reclaiming and errors would then need a second form. |
| Where do the programs come from? | `--actors` adds threads to a seed's own cluster and faults, from a second generator | Turning a plan's tasks into calls. A task that waits for an earlier one would deadlock a serial actor. Existing seeds keep their plans either way. |
| How are late calls reached? | A third of the seeds cut one node off from the others for about a lease, while nested tasks call an actor twice a second | Chance. It gave 1 refusal at a fence in 800 seeds, and the aimed seeds give 18 in 200. |
| Who knows whether a dormant group was replaced? | The node's answer, which the oracle checks against what was used and what has run | A prediction. Another node's read races the driver's request. |

No exemption was added. Two cover actors as their words already allow, or nearly: `TaskAwaitsLease` for a restart, since a life is never confined, and `OnlyCopyDamaged` for an answer that its host's disk has damaged.
An actor's kill, a call that never runs because its actor has died, and the wait of code with state for a final error are rules of the contract, and are checked as such.

## The five checks

| Check | What excuses it now | The planted bug that breaks it |
|---|---|---|
| Code with state sees no provisional error | Nothing | A task that has used an actor does not count as having state. |
| A worker's call fails only if its actor's process has ended | A verdict since that process began or that call was made | A suspected host ends its calls. |
| No call starts after one of a later attempt | Descent from a try that has counted, from an actor's finished task, or from an actor that is shared or has retired | A fence refuses nothing, a distant ancestor is left out, or a crashed actor's task is not held. |
| Two actors of one name never both serve | Nothing. A constructor may overlap only after a verdict since its own creation. | A name passes on though its host is silent, or a new head ignores the members' copies. |
| No provisional error is shown 3 s after the last fault | A driver that died in silence, and may be back | A report lasts ten times as long. |

A worker's call to a dead actor must now end with that actor's lease when there is no head.

## Failing seeds

The first 800 seeds from 52,000,000 were used to build the checks. Each of their failures that was examined was a mistake in a new check, and they were not all run again. No seed has yet shown a bug in the product.
Of the next 1,200, from 52,001,000, three failed (calls-51). [The plan was at fault](failing-seeds.md#traced-in-the-last-stage). With `--dormant`, 120 seeds from 52,100,000 pass.

| Seeds | What is known |
|---|---|
| 52001673, 52001740 | The first has 17,340 kills and never ends. The likely cause is the workload: a method with unlimited retries may kill its own actor, which restarts without limit. That is from reading, since the replay was too long. |
| 52001908 | A read began while its task had state, and went on waiting after that task had ended. The oracle looks at the task that is running now. |

The oracle now notes whether a process had state when its read began, and 52001908 passes. Limiting the retries of a method that kills its actor did not mend the other two.

## What is weak

- Actors need no resources there, so their placement and loans are tested only on real processes. The old simulator had some that took CPU. So are their generators, and calls that retry exceptions.
- A driver may withdraw an unsent call at any time once its actor has been down for 6 s, even if that was long before.
- At the end, a call that never ran is excused if its actor has restarted, been killed or died after any fault.
- A task with state may wait an hour for a driver that died in silence, so promise 4 is not checked for its read until then.
- The last check counts from the last fault anywhere, and not from the one that caused the error.
- A call whose input cannot be read from its host's disk raises, as the real worker does. It could be handed back instead.
