# callers-16: an item that cannot be loaded fails its whole part

A tester of the clients and connectors found it at e24b8baa. Its model-labelled kind is "other promise".

## How it showed

One trade of three raises `ValueError` in its `__setstate__`. With `chunksize=1` it failed alone, and with `chunksize=3` all three had its error.

`docs/batches.md` says that "No value depends on the parts' sizes" (P139). It names only a crash and a `StateError` as failing a whole part (P142).

## Cause

`Packer.argument` in `_batches/columns.py` makes one pickle of a part's items, which is loaded before any of them runs. This comes from reading the code.

## Test

The test is `test_an_item_that_cannot_be_loaded_fails_alone` in `tests/batches/test_items_against_single_calls.py`.

**Fix.** If a part's pickle fails, it is loaded again by an unpickler that marks each failed object, and all that would be made from it. Only the items that lead to one fail. Items that load pay nothing.

**Its test.** `an_object_which_cannot_be_loaded`.
