# eddy-5: an earlier task's SQLite commit makes a later task raise

## How it showed

A tester of pools and refusals found it. Each task of a function calls a cached function and then commits to SQLite. One of them first changes what that function reads, and raises `StateError`, although it has written nothing.

The 31st task raised with 30 rows in the table. It is a regression of d7e1eb41: 1ee611c8 gave the right value and one row for each task.

## Cause

From reading, the count of native writes is taken only on the slow path, so it includes the commits of earlier tasks on the fast path.

## Fix

None yet.

## Test

`an_earlier_tasks_commit_is_no_effect`, which is expected to fail. Its control passes.
