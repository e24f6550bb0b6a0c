# callers-11: a task got another inner object than its outer one was built from

## How it showed

A second tester of batches and connectors found it. The worker had dropped the inner one to make room.

## Cause

Using an object did not count as using its parts.

## Fix

It does now, and an object is dropped with any of its parts.

## Tests

`the_same_inner_object`.

## Cost

None was measured, and none is expected.
