# hedge-12: a repeated fill inserts a row through an older connection

## How it showed

A tester of the fixes to caches showed it. The table had two rows for one run. The fixer had admitted it, and 1acf5991 has it too.

## Cause

Only a connection that is opened under a guard gets the authorizer (`databases.py`).

## Fix

None yet.

## Tests

`test_12_` in `test_what_fills_leave_wrong.py`.
