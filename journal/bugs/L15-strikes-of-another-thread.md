# L15: a background thread's task inherited the strikes of an unrelated task

## How it showed

Simulator seed 1389, once W1 had changed its timing: a ready task waited for 10 s beside an idle node, for no reason that the oracle knew.

## Cause

A task inherits the nodes that have failed under its parent, and then keeps away from its parent's node. The runner passed those on
to whatever the worker submitted, even from a thread that an earlier task had left running.

## Fix

Only the running task's own threads pass them on (`runner/running.rs`).

## Tests

Seed 1389 of `make test-sim`, for as long as its timing stays the same.

## Cost

Reasoned: a poison task that is submitted through an earlier task's thread pool starts with no strike, so it may cost one more node.

## Review

On four real nodes, a leftover thread submitted tasks for its own node all the time, while a long task lost two nodes. Its third
attempt ran in such a thread's worker, and none of that thread's tasks took over 0.1 s. This was not run without the fix.
