# tape-7: a batch's part cannot be rebuilt if its items draw random numbers and some raise

A tester of the clients and connectors found it at 1acf5991. Its kind is: lost data, with an error.

## How it showed

A function with `keep=False` is mapped. Every item draws from `random`, some raise because of what they drew, and the part's node dies. By default such a part is kept, which hides the bug.

Reading the batch raises `NondeterministicTaskError`, so the values of all the part's good items are lost. The part was not split in either run.

It breaks S8 (a rebuild repeats each item's stream) and B1.

## Cause

From reading: `_retry_failures` in `_batches/running.py` calls only the failed items again. The items that it skips draw nothing, so `start_item` is not called between them, and a failed item gets an earlier item's stream. It then usually succeeds, and the part differs. ledger-53 has the same root, which is that an item's stream is set only after another item has drawn.

## Fix

None yet.

## Test

`test_a_part_with_items_that_draw_and_raise_is_rebuilt` in `tests/batches/test_items_beside_errors.py`. The control, which passes, has items that never raise.
