# R57: `Executor(1)` doubles its memory with each exception that a call keeps (open)

Found by a tester, in the review of e9aff426.

## How it showed

`Executor(1)` doubles its memory with each exception that a call keeps.

## Cause

Files and lines are those of e9aff426.

- [connectors 4](../finds/connectors.md#4-executor1-memory-and-time-double-with-each-failed-call): _executor.py:276 `_attach` puts the checkpoint in the exception's `__dict__`. The exception stays in the global, so each checkpoint contains all the earlier ones.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The case of R57 in `tests/bugs/open.txt`, from `test_connectors.py`. `pytest --runxfail tests/bugs -k "keep_their_exceptions"` runs those and their controls.
