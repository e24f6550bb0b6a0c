# S43: a task that a new head had just found a node for counted as starved (open)

No value was wrong.

## How it showed

Simulator seed 42359 broke `NoStarvation`. A task had been ready for 5 s while a node had room.

## Cause

That node was outside the job's allocation until a new head had listened for 3 s, which `NodeNotAllocated` allows. The allocation came 54 ms before the task's first check, and the task was sent at once, but had yet to start.
The oracle notes that a node is outside an allocation only for tasks that have already waited 5 s, so it had no such note.

The core had a part in it too. A job with no head tries idle nodes by itself, but stopped as soon as a new head answered, though that head allocates nothing for 3 s.

## Fix, for a fleet that is mostly idle

A job goes on trying nodes until the new head first advises it, or for 3 s (`expects_allocations`). Seed 42359 then passes. So did the script with 24, 48 and 100 nodes, at 40 lengths of outage each.

## What is left

Where other jobs keep most nodes busy, the job backs off before it finds the idle ones, and the same check can fail. Trying faster would have every job of a full fleet dial every node.
Nor would it end this: whatever ends an allowed wait may come just before the first check, and a task needs time to reach its node. No fix to the core is left to try.

In what is left, the oracle is stricter than [its own rule](../../docs/design/exemptions.md#no-ready-task-waits-5-s-while-a-healthy-node-that-fits-it-is-idle): "within the last 5 s the idle node was outside the job's allocation", and a head
"has only just begun" to hear both. It could note that for every ready task. But it would then pass runs that it fails now, so it is unchanged.

## Tests

Both are in the simulator's `cases`, and first pass with a head that is back sooner.

- `a_task_that_is_sent_as_a_new_head_allocates_has_not_starved` failed before, and passes unchanged.
- `a_task_that_is_sent_as_a_new_head_allocates_a_busy_fleet_has_not_starved` is expected to panic.

## Cost

Reasoned, not measured. After any time with no head, a job may take nodes outside its share for up to 3 s longer.

## Review

Kept, after reading only. It prolongs what a job already does with no head, and changes only where tasks go. An overloaded fleet still suspends all borrowing.
