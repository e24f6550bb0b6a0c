# stacks-1: equal calls return different values before pandas 3

## How it showed

A tester of older libraries found it. A task shifted the index of `FIXINGS["rate"]`, and later tasks got the shifted column.

## Cause

Older pandas returns one cached series for each column. The digest, the quick check and the pickle all left that cache out.

## Fix

All three now cover a cached column whose index, name or `attrs` differ from its frame's. pandas empties that cache whenever a frame is copied, so the runtime's own copies put it back. A version of pandas after 3 gets no quick check.

## Tests

`a_new_index_on_a_column_ends_with_its_task` and `a_task_has_the_index_that_its_caller_gave_to_a_column`. `make test-older` runs it with the older libraries.

## Cost

Before pandas 3 the quick check also watches the cached columns. That was not timed.
