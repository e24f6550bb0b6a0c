# R33: tasks miss a data file that the script adds or removes

Found by a tester, in the review of e9aff426.

## How it showed

Tasks miss a data file that the script adds or removes, and the promised warning does not come. The old value itself is W331.

## Cause

Files and lines are those of e9aff426.

- [modules 12](../finds/modules.md#12-no-warning-when-a-packages-data-file-is-added-or-removed): _code/reloads.py:74,153 watch only files that were sent, and skip missing ones. W331 has only rewrites, which warn. Fix: compare the listing too.

## Fix

A file that the script's own Python code adds or removes is part of [a new version of the data](W331-data-that-the-script-rewrites.md#fix).
For any other, the driver compares the package's list of files when it next sends a function, and warns once.

## Tests

`packages_data_files_or_the_driver_warns` in `tests/bugs/test_modules.py`, and `one_process_does` and `another_process_has_added` in `tests/test_job_files.py`.

## Cost

One `stat` for each folder of a package when a function is sent, and a listing if one has changed.
