# strain-5: rebuilds of tasks that ran one at a time run together, and run out of memory

## How it showed

A tester of limits found it. Tasks that need much memory ran one at a time, and their node is lost. One `get` of their results rebuilds them all at once, and raises `OutOfMemoryError` after nine kills. Three such reads in a row failed.

## Cause

From reading: `lineage/pacing` starts at once any rebuild whose result a reader wants, since it counts only room in the stores. A rebuild that was killed for memory starts again at once beside the others, and the largest, which is nearest its end, is killed next.

## Fix

After a kill, a node runs no more tasks of that function at once than were left, for a minute ([the rule](../who-dies-for-memory.md)). The rebuilds still start together, so most are killed once.

## Test

`made_in_turn_can_be_read_after_a_loss` in `tests/rebuilds/test_memory_of_rebuilds.py`.

## Cost

Nothing beyond that of [squeeze-7](squeeze-7-actor-dies-for-greedy-tasks.md).
