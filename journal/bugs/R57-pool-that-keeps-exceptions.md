# R57: `Executor(1)` doubles its memory with each exception that a call keeps

Found by a tester, in the review of e9aff426.

## How it showed

`Executor(1)` doubles its memory with each exception that a call keeps.

## Cause

Files and lines are those of e9aff426.

- [connectors 4](../finds/connectors.md#4-executor1-memory-and-time-double-with-each-failed-call): _executor.py:276 `_attach` puts the checkpoint in the exception's `__dict__`. The exception stays in the global, so each checkpoint contains all the earlier ones.

## Fix

The report is taken off the exception before the worker's next call, so no checkpoint contains an earlier one.

## Tests

`test_a_pool_of_one_worker_stays_small_when_its_calls_keep_their_exceptions` in `tests/bugs/test_connectors.py`.

## Cost

None.
