# R24: a lease outlasts a suspended machine (open)

Found by a tester, in the review of e9aff426.

## How it showed

A suspended machine's clock stops, so it empties a finished file, or frees a value under a live handle.

## Cause

Files and lines are those of e9aff426.

- [machines 5](../finds/machines.md#5-a-machine-that-was-suspended-empties-a-finished-tasks-file-or-frees-a-value-under-a-live-handle): the lease of 1.15 s is timed on the node's `Instant` (crates/node/src/shell.rs:387), so it is still good after the resume.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 2 cases of R24 in `tests/bugs/open.txt`, from `test_machines.py`. `pytest --runxfail tests/bugs -k "that_was_suspended or owner_was_suspended"` runs those and their controls.
