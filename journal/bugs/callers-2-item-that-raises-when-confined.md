# callers-2: an item's error counted though its attempt overlapped another

## How it showed

A second tester of batches and connectors found it. The item had noticed the paused attempt.

## Cause

The error became the item's value, so the confined attempt seemed to have succeeded.

## Fix

In a confined attempt, an item's error is the task's own, which the runtime ignores. The same holds for `Executor.map`. A first attempt says that it has items' errors (`HasItemErrors`), and does not count if a confined one was sent meanwhile. Its whole part then runs again.

## Tests

`an_items_exception_does_not_count_beside_a_paused_attempt`.

## Cost

None was measured, and none is expected.
