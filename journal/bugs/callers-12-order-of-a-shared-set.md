# callers-12: the order of a set that items share depends on the parts

A tester of the clients and connectors found it at e24b8baa. Its model-labelled kind is "wrong answer".

## How it showed

Several items are one set of 40 floats. With `chunksize=1` they list it as plain tasks do, and in a larger part some list it in another order. The sum differed for 4 of 30 such sets. A set's order is not a part of its value, but that sum is.

`docs/batches.md` says that "No value depends on the parts' sizes" (P139).

## Cause

`Copier` in `_batches/copies.py` pickles a shared item once more. Each such trip inserts a set's members in their present order, which can change the order of those that collide. This comes from reading the code.

## Fix

If a copy of a shared item would reorder one of its sets, the item is taken from a fresh load of the stored part. That costs a load of the part for each such item, and a walk over the items of every part. `set.copy` was no remedy, since it may choose a table of another size.

## Test

The test is `test_a_set_that_items_share_has_one_order_whatever_the_parts` in `tests/batches/test_items_against_single_calls.py`.

## What is left

A shared set that an item returns is copied before it is stored, which may reorder it. An operand of `reduce` is copied too if its class holds it, since the function may change it. No fix for either has been tried, and nothing shows that none exists. The tests are in `tests/state/test_changes_that_no_check_sees.py`.

## Second pass

An operand of `reduce` now keeps the parts of the script's variables that it holds, and `reduce` raises if its function changes such a variable.

The order of a returned set is still open. Three fixes were rejected on paper. `set.copy` may choose a table of another size. A stand-in that lists the members changes the digest, so a rebuild that is cut differently would not match.
Keeping the original until the part ends fails if two items return one set. A part that hands items to children also pickles their values a second time. The remedy is probably to store each item's own pickle in the part, with a digest of each.

## Third pass

It is [fixed](../parts-that-values-hold.md#the-order-of-an-items-set-callers-12).
