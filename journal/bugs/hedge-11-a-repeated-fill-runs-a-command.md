# hedge-11: a repeated fill runs a command that removes a file

## How it showed

A tester of the fixes to caches showed it. The driver called the function and wrote a file to the new folder. After a task's call of that function, the file was gone. The fixer had admitted it, and 1acf5991 has it too.

## Cause

The guard of a repeated fill does not refuse a command.

## Fix

A repeat raises before a command whose own words remove an existing file, with `rm`, `unlink` or `shred`. That is the rule for `os.remove` too. A file that an earlier command of the same fill has named before it existed counts as the fill's own.

The first fix refused any command that named a newer file, and so also `mkdir -p out` and `cat`. [What a fill does](../what-a-fill-does.md#four-guesses-that-did-harm) says why that went.

**It is open for any other command that destroys a file**, such as `make clean`, `cp` or `mv`, and for a request to a server.

## Tests

`test_11_` in `test_what_fills_leave_wrong.py`, and `a_repeated_command_is_refused_only_if_it_removes_a_file`. The open case is `a_repeated_fill_may_not_run_a_script_that_removes_a_file`.

## Cost

A repeat also raises for an `rm` of a file that would have been made again, or that an earlier command has made without naming it. Declaring the cache `local` lets it run.
