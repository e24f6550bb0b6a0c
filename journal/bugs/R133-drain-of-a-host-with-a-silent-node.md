# R133: `tenure drain HOST` succeeds, and leaves out a node that is stalled

Found by a tester, in the review of fb957a63.

## How it showed

A host had two nodes, and one had stalled for long enough to be declared dead. `tenure drain HOST` drained the other and exited with 0, with no word
of it. The stalled node then rejoined, and was not draining.

It breaks O2.

## Cause

Files and lines are those of fb957a63.

`choose` (crates/cli/src/drain.rs:77) takes only live nodes. The same verdict a moment later makes the command fail.

## Fix

The command drains the live nodes, and then fails if the host has a node with a verdict of silence that may come back. It may not if a live node has its address, or if that address refuses connections.
So the command also fails, until the head forgets that node, if it cannot reach the address at all.

## Tests

`test_draining_a_host_does_not_succeed_while_one_of_its_nodes_will_take_tasks_again` in `tests/bugs/test_operators_procedures.py`.
