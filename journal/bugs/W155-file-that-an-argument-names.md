# W155: a worker emptied the file that the driver's command line names

## How it showed

A module opened `--out` for writing as it was imported, as `argparse.FileType("w")` does. After the first task, what the driver had
written there was zero bytes, with no error.

## Cause

Since [W152](W152-command-line-of-tasks.md) a worker has the driver's arguments, and it imports the module again.

## Fix

If the driver has arguments, it tells workers which files it is writing or its imports have written, at `init` and with each module that
it sends. Their imports
leave those alone, as a pool's do since [W91](W91-imports-that-no-call-needs.md) (`_open_files.py`).

## Tests

`does_not_empty_a_file_that_the_command_line_names` in `tests/test_one_process.py`.

## Cost

If there is any such file, `open` is wrapped during a worker's imports of the job's modules. The answer to `module/NAME`
and the job's set-up each have one more field.

## What is left

A module of `working_dir` or `py_modules` is sent at `init`, so a file that it opens later is still emptied. The test's case
`after a working_dir` shows that. By reading, so is a file in the cases that W91 leaves open.
