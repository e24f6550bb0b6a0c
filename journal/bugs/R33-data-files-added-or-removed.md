# R33: tasks miss a data file that the script adds or removes (open)

Found by a tester, in the review of e9aff426.

## How it showed

Tasks miss a data file that the script adds or removes, and the promised warning does not come. The old value itself is W331.

## Cause

Files and lines are those of e9aff426.

- [modules 12](../finds/modules.md#12-no-warning-when-a-packages-data-file-is-added-or-removed): _code/reloads.py:74,153 watch only files that were sent, and skip missing ones. W331 has only rewrites, which warn. Fix: compare the listing too.

## Fix

The driver compares the package's list of files when it next sends a function, and warns once for each package (`_code/reloads.py`). Tasks still have the old files.
Sending them as [a new version of the data](W331-data-that-the-script-rewrites.md#review-of-the-versions) was tried, and undone.

## Tests

`packages_data_files_or_the_driver_warns` in `tests/bugs/test_modules.py`, and `another_process_has_added` in `tests/test_job_files.py`. There `one_process_does` is expected to fail.

## Cost

One `stat` for each folder of a package when a function is sent, and a listing if one has changed.

## Review

The warning also comes for a file that a task has written in a folder which its node shares with the driver.
