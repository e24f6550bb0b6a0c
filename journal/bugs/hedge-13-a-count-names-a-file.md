# hedge-13: a count that names a file finds another task's entry

## How it showed

A tester of the fixes to caches showed it. Three scenarios did not give their own three shifts, as they do in a plain loop and in forks. The fixer had admitted it, and 1acf5991 has it too.

## Cause

The worker undoes the count but keeps the entry, whose key is a plain string.

## Fix

An entry ends with its task if its fill has opened a file that the task had written before, or was given the name of one (`own_files.py`). A file that the function itself writes does not count.

**It is open for a file that native code or a command has written**, since only Python's own writes are seen.

## Tests

`test_13_` in `test_what_fills_leave_wrong.py`, and `an_entry_lasts_beside_files_that_its_task_or_its_own_function_writes`. The open case is `a_count_that_names_a_native_file_finds_no_other_tasks_entry`.

## Cost

A task that downloads a file and then loads it with a cached function leaves no entry, so its worker loads that file twice.
