# reports-6: an item that could not be loaded blocked its queue

## How it showed

A tester of pools, queues and serializers found it. Every later read raised the same error.

## Cause

The error was taken for an interrupted wait, so the item went back to the head.

## Fix

Such an item leaves with its error, and the rest of its batch goes back. It stays if the reader has run out of memory, and for two reads that raise `StateError`.

## Tests

`after_an_item_that_cannot_be_loaded`, `a_bad_item_leaves_alone`.

## Cost

None is known.
