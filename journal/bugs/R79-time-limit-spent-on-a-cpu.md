# R79: a wait to have a CPU back counts against a time limit

Found by a tester of the core, at e9aff426.

## How it showed

A task is killed at its time limit while it only waits to have its CPU back.

## Cause

Files and lines are those of e9aff426.

- [owners 5](../finds/owners.md#5-a-task-is-killed-at-its-time-limit-while-it-only-waits-to-have-its-cpu-back): `runner/time_limits.rs:36` stops the clock only for leases, and not while `runner/lending.rs` `try_to_resume` holds the worker's answer.

## Fix

The clock stops while the answer is held: see [R25](R25-time-limit-spent-on-a-rebuild.md#fix).

## Tests

`have_a_cpu_back` in `tests/bugs/test_owners_under_faults.py`.

## Cost

On a busy node, a task that calls `get` may end later than its limit after it began.
