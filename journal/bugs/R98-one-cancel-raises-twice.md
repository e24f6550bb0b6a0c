# R98: one `cancel` raises twice (open)

Found by a tester of the clients, at e9aff426.

## How it showed

One `cancel` can raise twice in a task that waits for its child, and cut its `finally` short.

## Cause

Files and lines are those of e9aff426.

- [calls 7](../finds/calls.md#7-error-one-cancel-raises-twice-in-a-task-that-waits-for-its-child-and-cuts-its-finally-short): halting.rs:83 sends both at once, crates/node/src/workers/worker.rs:130 signals only after the flush, and crates/python/src/channel/mod.rs `answer` returns a reply without looking for an interrupt that came with it. Fix: raise a pending interrupt in place of the read's answer. Test: `run_its_finally_block` (a race, tried 20 times on a busy core; 7 to 19 hit).

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The case of R98 in `tests/bugs/open.txt`, from `test_calls_and_pools.py`. `pytest --runxfail tests/bugs -k "run_its_finally_block"` runs those and their controls.
