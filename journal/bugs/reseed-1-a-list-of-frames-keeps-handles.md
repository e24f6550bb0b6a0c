# reseed-1: the check of a caller's seed kept the handles of a call

## How it showed

Two tests of the commands that look at memory failed after the fix of pricer-11. A dropped `put` value was still held by its driver.

## Cause

The check made a list of the stack's frames, and its own frame was among them. That cycle kept every caller's variables, with their handles.

## Fix

The list starts at the caller's frame.

## Tests

`a_handle_that_a_worker_has_stashed_is_found` and `what_only_a_recipe_keeps_is_told_from_what_is_held`.
