# H5: a rebuild through handles inside arguments took a process for each step, or exponential time

## How it showed

A loop of 150 steps, each given `{"state": handle}`, ran on one worker and was rebuilt on 150. Twenty rows of two tasks, each
reading the row before from a list, took 2^20 runs to rebuild.

## Cause

A rebuild waited only for a task's top-level inputs. It found a handle inside an argument to be lost only when the running
task read it. So each step blocked a process, and an ancestor was freed between one read and the next. The time behind such
handles did not count toward a replica either.

## Fix

Waiting for every handle that a task carries would be wrong: one that it never read may need a node that has gone. So the
runner notes what a first run reads with `get`, or waits for in full with `fetch_local`, and reports that with the outcome.
What a child reads, or is given as an input, counts for its parent.

The owner keeps those that the task's own handles lead to (`crates/core/src/owner/nested_reads.rs`). That includes handles
inside a `put`, a large argument or the function. A rebuild holds them and waits for them as it does for inputs, in its turn
(see [L1](L1-room-for-a-rebuild.md)). If one fails, the task still runs, and meets the error at its own `get`. They also count for
replicas, hedges and priority inheritance.

## Tests

- `…linked_inside_arguments_keeps_to_the_limit_on_workers` and `…list_of_handles_in_turn_runs_each_only_a_few_times`, which
  first showed it.
- `tests/bugs/test_rebuilds.py`: handles in a `put`, a large argument, a function and a child's arguments; a handle that is
  only carried, and whose node is away.
- `crates/sim/tests/cases/pacing.rs` runs each shape with nested handles, and checks that such a chain has replicas.

No test was replaced.

## Cost

- Protocol: `Outcome::Returned` has a list of the results that were read. It is empty for a task that was given no handle
  inside anything.
- A recipe is larger by one handle for each result that it read through a container. That counts against the budget for recipes.
- Chains that are linked inside arguments now get replicas, at the same price as other chains.

None of this was measured.

## Independent review

A developer who had not written the fix tried handles that are read by a future, a thread, a polling `get`, a loop of `wait`s, a child
and a grandchild, and out of another result. None took more runs than its first run.
