# hedge-14: a script cache's later results are not compared

## How it showed

A tester of the fixes to caches showed it. The driver filled 300 entries and changed a rate. A task got 2 for the last key, where the driver has 1. The fixer had admitted it, and 1acf5991 has it too.

## Cause

`cached_results._MOST_CONSTANTS` limits the comparison to the 256 oldest.

## Fix

None yet.

## Tests

`test_14_` in `test_what_fills_leave_wrong.py`.
