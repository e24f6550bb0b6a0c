# hedge-13: a count that names a file finds another task's entry

## How it showed

A tester of the fixes to caches showed it. Three scenarios did not give their own three shifts, as they do in a plain loop and in forks. The fixer had admitted it, and 1acf5991 has it too.

## Cause

The worker undoes the count but keeps the entry, whose key is a plain string.

## Fix

None yet.

## Tests

`test_13_` in `test_what_fills_leave_wrong.py`.
