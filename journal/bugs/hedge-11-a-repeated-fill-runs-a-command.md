# hedge-11: a repeated fill runs a command that removes a file

## How it showed

A tester of the fixes to caches showed it. The driver called the function and wrote a file to the new folder. After a task's call of that function, the file was gone. The fixer had admitted it, and 1acf5991 has it too.

## Cause

The guard of a repeated fill does not refuse a command.

## Fix

The driver notes when it first ran each command. A repeat of that command raises if it names a file that has been written since, or a folder with such a file. The driver's own run has already done its harm to older files, so `git rev-parse` and a command that reads the job's inputs still run.

**It is open for a command that finds its files for itself**, such as `make clean`, and for a request to a server.

## Tests

`test_11_` in `test_what_fills_leave_wrong.py`, and `a_repeated_command_is_refused_only_if_it_names_a_newer_file`. The open case is `a_repeated_fill_may_not_run_a_script_that_removes_a_file`.

## Cost

A repeated command that only reads a newer file, or that writes its own output again, raises too. So does `mkdir -p` for a folder with such a file. Declaring the cache `local` lets it run. The driver waits for one tick of the clock, at most 10 ms, before a cached function's command.
