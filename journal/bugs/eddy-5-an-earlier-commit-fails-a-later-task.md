# eddy-5: an earlier task's SQLite commit makes a later task raise

## How it showed

A tester of pools and refusals found it. Each task of a function calls a cached function and then commits to SQLite. One of them first changes what that function reads, and raises `StateError`, although it has written nothing.

The 31st task raised with 30 rows in the table. It is a regression of d7e1eb41: 1ee611c8 gave the right value and one row for each task.

## Cause

From reading, the count of native writes is taken only on the slow path, so it includes the commits of earlier tasks on the fast path.

## Fix

The fast path notes the count of native effects as each task starts, and a batch notes it as each item does.

From reading, the sizes of files that stay open are still noted only on the slow path, as they were at 1ee611c8. So an earlier task's write to one of those can still cause the error.

## Test

`an_earlier_tasks_commit_is_no_effect` and `an_earlier_items_commit_is_no_effect`, in `tests/state/test_refusals_and_effects.py`.

## Cost

Each item of a batch makes one more call.
