# W109: a task depends on a collection that it seems only to add to (open)

## How it showed

The driver added a key to a module's dict, and a task's `COUNTS[key] += 1` raised `KeyError`. The driver added to `LOG`, which is also
`BOOK["rows"]`. A task added to `LOG`, and did not find that row in `BOOK`. Both were so at d808c23.

## Cause

[W88](W88-a-worker-for-each-call.md) leaves behind a collection that tasks only add to. An object that holds it still travels, with a copy.

## Fix

None was built. Sending such collections would bring back a new worker for each call.

## Tests

`W109-key` and `W109-alias` in `tests/test_sent_state.py` are expected to fail.

## Cost

None.
