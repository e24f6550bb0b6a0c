# resume-22: a value that only the driver can load held up all saving

Found by a tester of saved runs.

## How it showed

None of 20 other names was saved.

## Cause

A task's failure to load an argument was taken for a failure of the storage.

## Fix

After two failures each value gets a task of its own, and after six it is recorded as unsaved.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`only_the_driver_can_load`, in `tests/resuming/`.
