# callers-10: an item ran in the directory to which an earlier one had moved

## How it showed

A second tester of batches and connectors found it. That depended on the part's size.

## Cause

The directory was looked at only between tasks.

## Fix

Once an item has moved, each later one starts in the part's own directory.

## Tests

`an_item_that_moves_does_not_move_the_next`.

## Cost

Those later items each load their fixed arguments again.
