# stacks-8: older pandas needs writable arrays

## How it showed

A tester of older libraries found it. `merge_asof` on a task's arguments raised that a buffer was read-only.

## Cause

Every version of pandas was trusted to cope with read-only arrays.

## Fix

Before pandas 2.2, frames are read into private, writable memory.

## Tests

`a_task_may_merge_its_frames_as_of_a_time`. `make test-older` runs it with the older libraries.

## Cost

With those versions, a reader has its own copy of any page that it writes to.
