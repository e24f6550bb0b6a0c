# P9: empty folders were dropped, and `timeline --json` was refused

## How it showed

A task could not write to its job's empty `out/`. `tenure timeline --json` was an error, though every command is said to
take that flag.

## Cause

Only files were listed for a parcel. `timeline` always prints JSON, so it had no flag.

## Fix

A folder that is left with nothing in it is listed too. `timeline` takes the flag.

## Tests

`empty_folder_of_the_working_dir` and `timeline_takes_json`.

## Cost

None.

## Review

Nested empty folders, one whose name is not UTF-8, and one that has only `__pycache__` reached a task, its child and an Executor, in a
package, `working_dir` and `py_modules`. `timeline --json` exited with 0.
