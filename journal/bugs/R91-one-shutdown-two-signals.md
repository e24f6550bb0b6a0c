# R91: in a container, a shutdown stopped the node with no drain

Found by a tester of the operator's tools, at e9aff426.

## How it showed

`tenure node` was a container's first process, and SIGTERM went to every process. The node stopped at once, and its running tasks ran again.

## Cause

The first process passes its signal on, so the node got two, and took the second for the operator's order to stop. Any parent that passes signals on does the same.

## Fix

The first process passes its first SIGTERM on as SIGUSR1, on which the node drains, and which it does not count (`crates/cli/src/serve.rs`). It passes a second on as SIGINT.

## Tests

`test_a_node_in_a_container_drains_when_a_shutdown_signals_every_process` in `tests/bugs/test_procedures.py`, and `test_an_operators_second_sigterm_stops_a_draining_node` in `tests/bugs/test_stopping.py`.

## Cost

SIGUSR1 no longer kills a node. Some other program that passes SIGTERM on to a node still makes a second signal of it.

## Review

The first fix took any SIGTERM within a second of the first for the same request, and had `test_a_second_signal_ends_a_drain` wait 1.1 s. Somebody who did not write it found that
looser than the promise that a second signal stops the node at once. That test is now as it was, and the second fix has not been attacked in turn.
