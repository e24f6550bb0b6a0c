# R98: one `cancel` raises twice

Found by a tester of the clients, at e9aff426.

## How it showed

One `cancel` can raise twice in a task that waits for its child, and cut its `finally` short.

## Cause

Files and lines are those of e9aff426.

- [calls 7](../finds/calls.md#7-error-one-cancel-raises-twice-in-a-task-that-waits-for-its-child-and-cuts-its-finally-short): halting.rs:83 sends both at once, crates/node/src/workers/worker.rs:130 signals only after the flush, and crates/python/src/channel/mod.rs `answer` returns a reply without looking for an interrupt that came with it. Fix: raise a pending interrupt in place of the read's answer. Test: `run_its_finally_block` (a race, tried 20 times on a busy core; 7 to 19 hit).

## Fix

A `get` that has failed first raises any interrupt that has come, in place of its own error. The node sends the interrupt before it cancels the children.

## Tests

`run_its_finally_block` in `tests/bugs/test_calls_and_pools.py`.

## Cost

None.
