# callers-1: one passing error in a rebuild lost a whole part

## How it showed

A second tester of batches and connectors found it. An item raised `OSError` once, and reads then raised `NondeterministicTaskError`.

## Cause

The error became the item's value, so the owner saw a rebuild that had returned another value.

## Fix

A worker is told whether its task is a rebuild. If so, it runs the items that have raised up to three more times.
An item that failed at first, and succeeds in the rebuild, still makes the part differ.

## Tests

`a_rebuild_is_tried_again_if_an_item_raises_once`.

## Cost

The rebuild of a part with an item that always raises takes 1.3 s longer.
