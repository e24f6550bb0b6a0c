# R97: a cancelled task's pool runs all its calls

Found by a tester of the clients, at e9aff426.

## How it showed

A cancelled task's pool or threads go on to make all their calls.

## Cause

Files and lines are those of e9aff426.

- [calls 6](../finds/calls.md#6-error-a-cancelled-tasks-pool-goes-on-to-run-all-its-calls): crates/core/src/runner/halting.rs:83 cancels the children so far, and lives.rs:47 the rest only at `Done`. Fix: cancel a child as it is submitted while the slot is cancelled recursively. Test: `starts_no_more_calls`.

## Fix

A child that a task or its threads submit after a recursive cancel is cancelled at once. It used to be cancelled only when the task had ended.

The cost: a cancelled task's `finally` can no longer wait for a new child. Cancel with `recursive=False` for that.

## Tests

They are in `test_calls_and_pools.py`, and were expected failures. The pool there has two workers, since an `Executor(1)` hides the bug: its cancelled call takes the worker
with it and leaves no checkpoint, so the later calls are still submitted, but raise `BrokenProcessPool`. `pytest tests/bugs -k "starts_no_more_calls"` runs those and their controls.

## Review of the pool of two

The case is as strict as it was. It still compares the exact count of steps with those that had begun before the cancel, and it fails for the bug. With one worker it passed only because the later calls raised.
What is given up is that no case now shows a cancelled task's `Executor(1)`.
