# R91: in a container, a shutdown stopped the node with no drain

Found by a tester of the operator's tools, at e9aff426.

## How it showed

`tenure node` was a container's first process, and SIGTERM went to every process. The node stopped at once, and its running tasks ran again.

## Cause

The first process passes its signal on, so the node got two, and took the second for the operator's order to stop. Any parent that passes signals on does the same.

## Fix

A further SIGTERM within a second of the first is the same request (`crates/cli/src/serve.rs`). SIGINT stops the node at any time.

## Tests

`test_a_node_in_a_container_drains_when_a_shutdown_signals_every_process` in `tests/bugs/test_procedures.py`.

`test_a_second_signal_ends_a_drain` in `tests/test_draining.py` sent its second SIGTERM at once, which pinned the old behaviour. It now waits 1.1 s first, and asserts the same.

## Cost

Two quick SIGTERMs no longer stop a node at once. A shutdown whose signals are over a second apart still does.

## Review

The changed test is looser than the promise that a second signal stops the node at once. An operator's two SIGTERMs 0.2 s apart now leave the node draining
(`second_sigterm` in `tests/bugs/test_stopping.py`). That is left. The sender would tell the two cases apart: an echo comes from the node's parent, and the other signal does not.
