# W200: a task's worker emptied the file that a module opens as it is imported

## How it showed

In the search for neighbours of [W155](W155-file-that-an-argument-names.md). A module had `OUT = open("/shared/out", "w")`, and the script had no arguments.
After the first task, what the driver had written there was zero bytes, with no error.

## Cause

A worker imports the module again. Only pools, and drivers with arguments, protected their files.

## Fix

That of W155, which does not depend on arguments.

## Tests

`driver_that_has_no_arguments` and the `fixed` cases of `leaves_the_drivers_rows` in `tests/test_files_of_imports.py`.

## Cost

As for W155. What is left of [W134](W134-scratch-files-of-an-import.md) now holds for all tasks. Those programs are rare, and this one lost data.
