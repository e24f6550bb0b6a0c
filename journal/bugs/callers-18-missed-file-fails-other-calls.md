# callers-18: one call's missed file fails an Executor's later calls

A tester of the clients and connectors found it at e24b8baa. Its model-labelled kind is "other promise".

## How it showed

One call of an Executor looks for a file that only the driver has, and raises as it should. The later calls in that worker raised too, even `abs(-1)`. A batch's later parts fail in the same way, though their items look for no file.

Only a task that needs the file is to raise (P39), and a pool's calls fail one by one (P148).

## Cause

`confirm_so_far` in `_functions/loaded.py` keeps the missed files for the loaded function, which for all of a pool's calls is `_run`. This comes from reading the code.

## Proposed fix

Retire the worker, as for callers-7.

Until then, send the file, or make a new Executor.

## Test

The test is `test_a_call_does_not_fail_for_a_file_that_another_function_missed` in `tests/code/test_fallbacks_for_unsent_files.py`.
