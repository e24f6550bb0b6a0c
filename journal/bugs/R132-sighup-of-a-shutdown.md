# R132: a shutdown that also sends SIGHUP kills a node with no drain

Found by a tester, in the review of fb957a63.

## How it showed

Every process of a node got SIGTERM and then SIGHUP at once, as from systemd with `SendSIGHUP=yes`, which it sets for login sessions. The signals were
sent by hand. The node died of SIGHUP, and its results were computed again. When four nodes in a row were stopped so under one long task, that task
failed with `NodeCrashedError`. With SIGTERM or Ctrl-C alone it survived ten.

It breaks F3 and O3. It is arguable, since SIGHUP could count as the second signal.

## Cause

Files and lines are those of fb957a63.

The node does not catch SIGHUP (crates/cli/src/serve.rs:151), and nor do workers (python/tenure/_worker.py:43). So it neither drains nor says goodbye.

## Fix

SIGHUP now starts a drain, and counts as no second signal. A worker takes it for SIGTERM, so it survives unless its task has subprocesses. Under `nohup` both still ignore it.
A node that has had only SIGHUP dies of it after the drain, so that a supervisor restarts it as before.

## Tests

`test_a_node_drains_when_a_shutdown_ends_its_login_session` in `tests/bugs/test_operators_procedures.py`.
