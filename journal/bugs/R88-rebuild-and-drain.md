# R88: a rebuild and a drain wait for each other

Found by a tester of the operator's tools, at e9aff426.

## How it showed

A rebuild waits for the last node of its platform, which is draining and waits for the job.

## Cause

Files and lines are those of e9aff426.

- [procedures 9](../finds/procedures.md#9-a-rebuild-and-a-drain-wait-for-each-other): crates/core/src/policy/scheduler/mod.rs:582 (`awaits_platform`) uses `Platforms::expected`, which counts draining nodes with no limit.

## Fix

A draining node counts as having left its platform, so a rebuild waits for that platform for 15 s from the start of the drain, and for 15 s again when the node has left.
The read then raises the provisional error that names the difference, and succeeds once such a node has joined.

The cost: if the last such node takes over 15 s to drain and is then restarted, a read that used to wait now raises meanwhile.

## Tests

They are in `test_procedures.py`, and were expected failures. `pytest tests/bugs -k "last_node_of_its_platform"` runs those and their controls.
