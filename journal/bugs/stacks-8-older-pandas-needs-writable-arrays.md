# stacks-8: older pandas needs writable arrays

## How it showed

A tester of older libraries and certificates found it. With pandas 1.5 or 2.0, `merge_asof` of a task's arguments raises that a buffer is read-only.

## Cause

Every version of pandas is trusted to read an array that is read-only.

## Fix

None has been built yet.

## Tests

`as_of_a_time`, with older libraries.
