# R160: under `timeout`, a node stops with no drain (open)

Found by a tester, in the review of 2abdb65e.

## How it showed

A node ran as `timeout 1d tenure node`, and a shutdown signalled every process. It stopped at once and exited with 0. Its finished results were computed again, and so was its running task.
One SIGTERM to `timeout` alone can do the same, since that signals both its child and its group.

[R91](R91-one-shutdown-two-signals.md) mended this for a container's first process. Its page mentions other parents under its cost, but the known issues do not.

It breaks O3, D8.

## Cause

Files and lines are those of 2abdb65e.

`is_second` (crates/cli/src/serve.rs:82) counts every SIGTERM, whoever sent it.

## Proposed fix

Read the sender from `siginfo`. Count one SIGTERM from the node's parent, with its copy to the group, as passed on and not as a second.

## Tests

In `tests/bugs/test_moves_and_departures.py`:

- `test_a_node_under_timeout_drains_when_a_shutdown_signals_every_process`
