# pricer-5: each worker spawns the same children of a module's seed sequence

## How it showed

A tester of pricing code found it. 30 tasks on three workers had 10 distinct streams.

## Cause

The count of children was first read after the task had spawned, so the check saw no change.

## Fix

The count is compared with that of the sequence's first state. The task raises, as it does for the script's sequence.

## Tests

`test_5_` in `test_pricing_code.py`.

## Cost

A program that ran by luck on one worker now raises, as the manual says that it does.
