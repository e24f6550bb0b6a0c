# S2: a task's last try waited for 5 minutes beside an idle node

## How it showed

Simulator seed 16895: a task stayed ready, and held its input, long after all else had ended.

## Cause

It had lost two nodes, so it kept away from its parent's node while any other was live. It had failed on all the others, so its last try was kept for its parent's.

## Fix

A node from which it is barred is no reason to keep away (`owner/poison.rs`).

## Tests

`a_suspects_last_try_does_not_wait…` in the simulator's `cases/poison.rs`.

## Cost

Such a task may take its parent's node down 5 minutes sooner.

## Review

Only read. `has_another_node` passes over barred nodes as it does over ancestors', and nothing wrong was found.
