# S5: a background thread's task kept away from an unrelated task's ancestors

## How it showed

Simulator seed 16709: a task that had lost two nodes waited beside an idle one, which ran none of its ancestors.

## Cause

[L15](L15-strikes-of-another-thread.md) stopped such a thread from passing on the running task's lost nodes, but not its ancestors' nodes.

## Fix

It passes on neither (`runner/running.rs`).

## Tests

`a_thread_that_an_earlier_task_left_inherits_no_ancestors` in the simulator's `cases/poison.rs`.

## Cost

None is known.

## Review

Read, and nothing wrong was found. The run in [L15's review](L15-strikes-of-another-thread.md#review) had such a thread, but the
running task had no ancestors.
