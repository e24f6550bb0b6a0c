# resume-8: many kinds of input were not compared

Found by a tester of saved runs.

## How it showed

A launch with another input got the old value in 26 ways.

## Cause

Functions counted by name, the walk skipped parts of classes, and unreadable objects counted as equal.

## Fix

Digests cover code, and say what they did not read. The walk reads all of a class but a list of derived attributes. It is still a walker of its own. [The changes of skipped calls](../changes-of-skipped-calls.md) says why.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`another_input_does_not_get`, in `tests/resuming/`.
