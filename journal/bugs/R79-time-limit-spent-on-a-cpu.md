# R79: a wait to have a CPU back counts against a time limit (open)

Found by a tester of the core, at e9aff426.

## How it showed

A task is killed at its time limit while it only waits to have its CPU back.

## Cause

Files and lines are those of e9aff426.

- [owners 5](../finds/owners.md#5-a-task-is-killed-at-its-time-limit-while-it-only-waits-to-have-its-cpu-back): `runner/time_limits.rs:36` stops the clock only for leases, and not while `runner/lending.rs` `try_to_resume` holds the worker's answer.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The case of R79 in `tests/bugs/open.txt`, from `test_owners_under_faults.py`. `pytest --runxfail tests/bugs -k "have_a_cpu_back"` runs those and their controls.
