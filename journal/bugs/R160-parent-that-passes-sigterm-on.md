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

## Fix

We believe that none exists, since two cases look the same to the node and need opposite answers. In each it gets one SIGTERM from its parent and one from another process.

| Who sent them | What must happen |
|---|---|
| A shutdown, and `timeout`, which passes its own on | The node goes on draining. |
| `systemctl stop`, and an operator who has tired of waiting | The node stops at once, as promised. |

Time does not tell them apart either: [R91's first fix](R91-one-shutdown-two-signals.md#review) tried that, and was undone. No value is wrong or lost for good.

## Tests

In `tests/bugs/test_moves_and_departures.py`:

- `test_a_node_under_timeout_drains_when_a_shutdown_signals_every_process`
