# stacks-4: new names of a dtype's fields reach later tasks

## How it showed

A tester of older libraries found it. The names added up over tasks, as `bid_usd_usd`.

## Cause

Every `dtype` counted as immutable.

## Fix

A structured one is read like any other object of a library.

## Tests

`new_names_of_a_dtypes_fields_end_with_their_task` and `a_task_has_the_names_that_its_caller_gave_to_a_dtypes_fields`.

## Cost

Each check reads a variable's structured `dtype` again. That was not timed.
