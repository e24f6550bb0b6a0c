# S4: one lost node and one reset connection closed a node

## How it showed

Simulator seed 22692: a driver's connections were reset, and a node then started nothing for over 5 s, so that it could isolate an innocent task.

## Cause

A reset is a strike for 250 ms, in case the node is dead. The task waited that out only if all of its strikes were such.

## Fix

It waits if any is (`policy/strikes.rs`).

## Tests

`a_lost_node_and_a_reset_connection_isolate_no_task` in the simulator's `cases/poison.rs`. `a_dead_nodes_last_message_does_not_withdraw_its_strike` now expects that wait, where it
expected the isolation. Neither could come about if the strike were withdrawn.

## Cost

An isolated attempt may begin 250 ms later.

## Review

Somebody else read the change, and found nothing. No new program was run.
