# R31: a worker's import deletes a running task's file (open)

Found by a tester, in the review of e9aff426.

## How it showed

Another worker's first import deletes a running task's file.

## Cause

Files and lines are those of e9aff426.

- [modules 9](../finds/modules.md#9-another-worker-deletes-a-running-tasks-file): _code/unpacked.py:38,130 `_remove_additions`, which the running task's watch does not count as damage.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The case of R31 in `tests/bugs/open.txt`, from `test_modules.py`. `pytest --runxfail tests/bugs -k "made_beside_its_module"` runs those and their controls.
