# R131: a node with `--host 0.0.0.0` advertises an IPv6 address on which it does not listen

Found by a tester, in the review of fb957a63.

## How it showed

The head had an IPv6 address, and the node was given `--host 0.0.0.0`, as heads are in deploy/. It joined, and `status` showed it alive and idle. No
task ran on it, and `get` timed out. With `--host ::` it works.

It breaks D4.

## Cause

Files and lines are those of fb957a63.

`Network::bind` (crates/link/src/network.rs:102 and 116) advertises the interface that reaches the head, of either family, and listens on the address
that was given. Only drivers check that they can be called.

## Fix

Such a node listens on the address that it advertises, as it does with no `--host`.

## Tests

`test_a_node_that_listens_everywhere_works_or_stops_if_its_head_is_on_ipv6` in `tests/bugs/test_operators_procedures.py`.
