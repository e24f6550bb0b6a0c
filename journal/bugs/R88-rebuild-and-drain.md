# R88: a rebuild and a drain wait for each other (open)

Found by a tester of the operator's tools, at e9aff426.

## How it showed

A rebuild waits for the last node of its platform, which is draining and waits for the job.

## Cause

Files and lines are those of e9aff426.

- [procedures 9](../finds/procedures.md#9-a-rebuild-and-a-drain-wait-for-each-other): crates/core/src/policy/scheduler/mod.rs:582 (`awaits_platform`) uses `Platforms::expected`, which counts draining nodes with no limit.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The case of R88 in `tests/bugs/open.txt`, from `test_procedures.py`. `pytest --runxfail tests/bugs -k "last_node_of_its_platform"` runs those and their controls.
