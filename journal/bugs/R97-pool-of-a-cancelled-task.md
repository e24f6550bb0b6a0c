# R97: a cancelled task's pool runs all its calls (open)

Found by a tester of the clients, at e9aff426.

## How it showed

A cancelled task's pool or threads go on to make all their calls.

## Cause

Files and lines are those of e9aff426.

- [calls 6](../finds/calls.md#6-error-a-cancelled-tasks-pool-goes-on-to-run-all-its-calls): crates/core/src/runner/halting.rs:83 cancels the children so far, and lives.rs:47 the rest only at `Done`. Fix: cancel a child as it is submitted while the slot is cancelled recursively. Test: `starts_no_more_calls`.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The case of R97 in `tests/bugs/open.txt`, from `test_calls_and_pools.py`. That of `Executor(1)` passes only because its cancelled call leaves no checkpoint, so the later ones raise `BrokenProcessPool`. `pytest --runxfail tests/bugs -k "starts_no_more_calls"` runs those and their controls.
