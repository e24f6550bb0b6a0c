# R51: `Executor(1)` gives wrong numbers once a call meets another worker (open)

Found by a tester, in the review of e9aff426.

## How it showed

`Executor(1)` gives wrong numbers once a call meets another worker, even because a node is busy.

## Cause

Files and lines are those of e9aff426.

- [connectors 2](../finds/connectors.md#2-executor1-gives-wrong-numbers-once-a-call-meets-another-worker) has the cases and their causes.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 11 cases of R51 in `tests/bugs/open.txt`, from `test_connectors.py`. `pytest --runxfail tests/bugs -k "keeps_shared_objects_shared or modules_functions_hold or moves_with_a_global"` runs those and their controls.
