# known-16: a change in place was not compared

It was among the known issues of 0.2.0.

## How it showed

A script changed a list between two checkpoints. A later launch with another change got the old value.

## Cause

A variable was read again only when it had another object.

## Fix

Each reading has a watch. [The changes of skipped calls](../changes-of-skipped-calls.md) has the design and its costs. A file or a clock that a function reads for itself stays a limit.

## Tests

`changed_in_place_does_not_get` and `test_input_matrix.py`, in `tests/resuming/`.
