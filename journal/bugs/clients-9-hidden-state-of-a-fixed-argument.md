# clients-9: a fixed argument's generator went on from item to item

## How it showed

A tester of batches and connectors found it. Its class pickled only a seed.

## Cause

The check saw only what the pickle shows, and took a reducer's error for no change.

## Fix

It also watches every object that the collector sees, and the cells of arrays and frames. Whatever it cannot read counts as changed.
Copying every such argument for each item was rejected, since a large fitted model would be loaded each time.

## Tests

`that_its_pickle_does_not_show` and `no_item_sees_a_change_that_a_fixed_arguments_pickle_hides`.

## Cost

An argument that has a lock, or fills a private cache, is copied for each item.
