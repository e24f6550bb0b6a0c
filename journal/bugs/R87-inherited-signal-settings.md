# R87: a launcher's ignored SIGCHLD made failed subprocesses look successful

Found by a tester of the operator's tools, at e9aff426.

## How it showed

The node's launcher ignored SIGCHLD. In a task, `subprocess.run` gave 0 for a command that exited with 3.

## Cause

Ignored and blocked signals outlast `exec`, and nothing reset them. So the kernel discarded exit statuses.

## Fix

The `tenure` command and the fork server each unblock every signal, and restore the default of each ignored one (`_signals.py`). SIGHUP stays as it was, for `nohup`, and so do the two that Python itself ignores. A driver's own settings are left alone.

## Tests

- `test_a_task_sees_its_subprocess_fail_though_the_nodes_launcher_ignores_sigchld` in `tests/bugs/test_procedures.py`.
- `inherits_no_signal_setting` and `the_driver_of_a_local_cluster_ignores_sigchld` in `tests/bugs/test_signals.py`.

## Cost

A launcher can no longer shield a node from a signal by ignoring it, SIGHUP apart.

## Review

Only read. Nothing was found.
