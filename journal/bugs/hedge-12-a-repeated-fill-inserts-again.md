# hedge-12: a repeated fill inserts a row through an older connection

## How it showed

A tester of the fixes to caches showed it. The table had two rows for one run. The fixer had admitted it, and 1acf5991 has it too.

## Cause

Only a connection that is opened under a guard gets the authorizer (`databases.py`).

## Fix

A worker knows its open connections, and a repeat gives each the authorizer that a new connection gets. A connection that has a callback of its own is read-only meanwhile.

## Tests

`test_12_` in `test_what_fills_leave_wrong.py`, and `an_older_connection_may_read_in_a_repeat_and_write_after_it`.

## Cost

Each repeat runs four pragmas for each open connection, whose statements are then prepared again.
