# hedge-11: a repeated fill runs a command that removes a file

## How it showed

A tester of the fixes to caches showed it. The driver called the function and wrote a file to the new folder. After a task's call of that function, the file was gone. The fixer had admitted it, and 1acf5991 has it too.

## Cause

The guard of a repeated fill does not refuse a command.

## Fix

None yet.

## Tests

`test_11_` in `test_what_fills_leave_wrong.py`.
