# W84: a task could not write a file that git ignores (open)

## How it showed

A package that opens its own log, which git ignores, could not be imported in a worker. That was right at d808c23. And
`numpy.fromfile` read a placeholder as empty once its path had been resolved.

## Cause

The driver's file has a placeholder ([W15](W15-ignored-data-files.md)), and every opening of that was refused, but only under
its own name.

## Fix

To write it anew or append to it from Python replaces the placeholder with an empty file. Like any file that a task adds,
that lasts until another worker starts on the node, which puts the placeholder back. Reading the link's target is refused
too.

## Tests

`test_a_task_may_write_a_file_that_git_ignores_and_a_new_worker_does_not_take_it_for_the_drivers`.
`test_no_reader_takes_a_file_that_git_ignores_for_an_empty_one` has one more reader.

## Cost

A task that appends to such a file and then reads it finds only what tasks have added, as at d808c23. Copying one raises.

## Review

An independent attack tried twelve writers. NumPy, pandas, joblib and `shutil` held, but see [W108](W108-native-writes-to-ignored-files.md).

## Still open

A task that appends to such a file reads back only what tasks have added.
`reads_the_drivers_rows_too` in `tests/bugs/test_leftover_cases.py` is expected to fail.

## Outcome

Tried. A file that a task had appended to stayed refused for reading, so `reads_the_drivers_rows_too` got an error in place of the wrong answer. But a task that appends to its log and reads back the last line,
which is right today, then raised too. So it was undone. Fetching the driver's file at the first append was not built: it would send what `.gitignore` withholds.
