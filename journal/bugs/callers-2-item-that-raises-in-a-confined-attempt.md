# callers-2: an item's exception counts although its attempt overlapped another

A tester of the clients and connectors found it at e24b8baa. Its model-labelled kind is "wrong answer".

## How it showed

An item raised in the confined attempt, because it saw that the first attempt was still at work. That exception became the item's result, though the first attempt was alive and would have returned. With `chunksize=1` the exception is ignored, and the value is right.

`docs/guide.md` says that "An exception counts only if its attempt overlapped no other".

## Cause

`_Run._run` in `_batches/running.py` returns the exception as a `Failure`, so the confined attempt seems to have succeeded. A backup attempt takes the same path, which was not run. This comes from reading the code.

## Proposed fix

In a confined worker, let an item's exception end the task, as `is_disrupted()` does. Look at `_run_calls` in `_connectors/executor_map.py` too.

Until then, use `chunksize=1`.

## Test

The test is `test_an_items_exception_does_not_count_beside_a_paused_attempt` in `tests/batches/test_items_that_raise_after_a_fault.py`.
