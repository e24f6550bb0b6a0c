# W35: a task's own `sys.path.insert` lost to the driver's module

## How it showed

A task put a folder first on its path, and imported the driver's module of that name, which the driver had never imported.

## Cause

A worker took every name that the driver has from its parcel.

## Fix

If a folder that was added ahead of the worker's own path has the module, and the driver had not imported its own, the folder wins, as
in one process.

## Tests

`test_folder_that_a_task_puts_first_on_its_path_counts_as_in_one_process`.

## Cost

The answer to `module/NAME` has one more field.

## Review

It held for an appended folder, a new `sys.path` list, position 1, a zip file, a package and `"."`. It failed for a namespace package,
and for a folder that only the driver has: [W154](W154-folders-that-a-task-puts-first.md).
