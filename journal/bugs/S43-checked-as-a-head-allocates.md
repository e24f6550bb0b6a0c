# S43: a task that a new head had just found a node for counted as starved (open)

No value was wrong.

## How it showed

Simulator seed 42359 broke `NoStarvation`. A task had been ready for 5 s while a node had room.

## Cause

That node was outside the job's allocation until a new head had listened for 3 s, which `NodeNotAllocated` allows. The allocation came 54 ms before the task's first check, and the task was sent at once, but had yet to start.
The oracle notes that a node is outside an allocation only for tasks that have already waited 5 s, so it had no such note.

## What was tried

Nothing was built. As in [K35](K35-handed-back-as-a-cut-heals.md), the core seems right, and only a wider exemption would make the case pass.

## Tests

`a_task_that_is_sent_as_a_new_head_allocates_has_not_starved`, in the simulator's `cases`, is expected to panic. It first passes with a head that is back sooner.
