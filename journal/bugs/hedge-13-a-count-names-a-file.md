# hedge-13: a count that names a file finds another task's entry

## How it showed

A tester of the fixes to caches showed it. Three scenarios did not give their own three shifts, as they do in a plain loop and in forks. The fixer had admitted it, and 1acf5991 has it too.

## Cause

The worker undoes the count but keeps the entry, whose key is a plain string.

## Fix

**It is open.** An entry was made to end with its task if its fill had used a file that the task had written. A log or a lock file then gave each task other random numbers ([memo-5](memo-5-a-shared-log-drops-each-entry.md)), so that was undone. [What a fill does](../what-a-fill-does.md#four-guesses-that-did-harm) has the attempt.

## Tests

`test_13_` and `a_count_that_names_a_native_file_finds_no_other_tasks_entry` in `test_what_fills_leave_wrong.py` are expected to fail.
