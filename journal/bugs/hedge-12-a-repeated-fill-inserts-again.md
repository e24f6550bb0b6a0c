# hedge-12: a repeated fill inserts a row through an older connection

## How it showed

A tester of the fixes to caches showed it. The table had two rows for one run. The fixer had admitted it, and 1acf5991 has it too.

## Cause

Only a connection that is opened under a guard gets the authorizer (`databases.py`).

## Fix

A thread knows the open connections that only it may use, and a repeat gives each the authorizer that a new connection gets.

**It is open for a connection that threads may share, or that has a callback of its own.** Those cannot have our authorizer. To make them read-only broke sound programs ([memo-2](memo-2-a-repeat-aborts-an-open-query.md), [memo-3](memo-3-a-repeat-stops-another-threads-insert.md)).

## Tests

`test_12_` in `test_what_fills_leave_wrong.py`, and `an_older_connection_may_read_in_a_repeat_and_write_after_it`. The open case is `an_older_connection_that_threads_may_share`.

## Cost

Each repeat runs one pragma for each open connection, whose statements are then prepared again.
