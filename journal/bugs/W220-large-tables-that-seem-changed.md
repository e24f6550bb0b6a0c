# W220: a large table that only seems changed must fit the store (open)

## How it showed

A module loads a table of 305 MiB on first use, and the store has 200 MiB. The script has `table = data.table()`, and `table[0] = 1` in a branch that it does not take.
Every call raised `ObjectStoreFullError`. So it did if that statement was about a function's own variable of the same name, or after `BOOK["base"] = BASE.copy()`. Before, each worker loaded its own.

## Cause

The fix of [W42](W42-left-to-the-worker.md) goes by the script's source, which does not show whether a statement has run. That of [W120](W120-part-replaced-by-an-equal-copy.md) sends a variable that has a copy in place of a shared part.

## Fix

None has been tried. Both fixes were kept: without them tasks silently compute with the wrong table, at any size over 16 MiB for W42 and at any size at all for W120. This is an error, and takes a table larger than the store.

## Tests

`test_a_large_table_that_only_seems_changed_need_not_fit_the_store` in `tests/test_sent_state.py` is expected to fail.

## Cost

None.
