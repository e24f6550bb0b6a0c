# R43: a module's `list({...})` has another order in tasks (open)

Found by a tester, in the review of e9aff426.

## How it showed

A module's `list({...})` has another order in tasks, so exposures go to the wrong currencies.

## Cause

Files and lines are those of e9aff426.

- [modules 4](../finds/modules.md#4-a-modules-list-has-another-order-in-tasks-than-in-the-driver): right with PYTHONHASHSEED=0 in the driver): crates/node/src/workers/nursery.rs:202 gives workers PYTHONHASHSEED=0, the driver has a random seed, and workers repeat the import.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The case of R43 in `tests/bugs/open.txt`, from `test_modules.py`. `pytest --runxfail tests/bugs -k "made_from_a_set"` runs those and their controls.
