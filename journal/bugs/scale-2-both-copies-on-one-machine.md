# scale-2: drains leave both copies on one machine

Found by a tester of large jobs.

## How it showed

Two machines drained together, or one of two drained and returned. One death then lost 13 to 261 of 600 results.

## Cause

Each heir was chosen apart from the other copy's old node, and any listed second copy counted as safe.

## Fix

One function checks the machines whenever a copy moves, and goes on trying until they differ. [The design](../copies-on-two-machines.md) has the cost.

## Test

`drained_together` and `drained_and_returned` in `tests/rebuilds/test_kept_results_on_machines.py`.
