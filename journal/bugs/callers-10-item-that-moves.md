# callers-10: an item that changes its directory moves the rest of its part (open)

A tester of the clients and connectors found it at e24b8baa. Its model-labelled kind is "wrong answer".

## How it showed

The first of three items calls `os.chdir`. With `chunksize=3` the other two ran in its directory, so their relative paths would name other files. With `chunksize=1` they ran in the caller's.

`docs/batches.md` says that "No value depends on the parts' sizes" (P139). The guide says that a task which moves is its worker's last.

## Cause

The directory is compared only at the end of a task, and `_Run._run` in `_batches/running.py` does not look between items. This comes from reading the code.

## Proposed fix

Note a move through the audit event of `os.chdir`, and go back before the next item.

Until then, use `contextlib.chdir`.

## Test

The test is `test_an_item_that_moves_does_not_move_the_next` in `tests/batches/test_items_against_single_calls.py`.
