# eddy-2: a refused task's SQLite rows are still doubled if it uses none of the job's modules

## How it showed

A tester of pools and refusals found it. A task whose code is all in the script commits rows to SQLite, and a used worker then refuses it. It runs again, and its rows are doubled.

Ten tasks that each seed NumPy, insert a row and import a module inside the function left 19 rows, with no error. A refused draw left 3 rows of 2. It is what is left of pools-1, and 1ee611c8 does the same.

## Cause

From reading, `NativeFiles.count_effects` does not call `begin`, so native calls are not redirected until something else asks for that, such as the guard of a job's module. One mention of such a module in the task makes the commit count.

## Fix

Every worker starts the watch of native calls before its first task's code.

## Test

`of_a_lone_script_inserts_its_row_once`, in `tests/state/test_refusals_and_effects.py`.

## Cost

A worker of a job with no modules now redirects its libraries' calls, as the others did already.
