# R33: tasks miss a data file that the script adds or removes (open)

Found by a tester, in the review of e9aff426.

## How it showed

Tasks miss a data file that the script adds or removes, and the promised warning does not come. The old value itself is W331.

## Cause

Files and lines are those of e9aff426.

- [modules 12](../finds/modules.md#12-no-warning-when-a-packages-data-file-is-added-or-removed): _code/reloads.py:74,153 watch only files that were sent, and skip missing ones. W331 has only rewrites, which warn. Fix: compare the listing too.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 2 cases of R33 in `tests/bugs/open.txt`, from `test_modules.py`. `pytest --runxfail tests/bugs -k "packages_data_files_or_the_driver_warns"` runs those and their controls.
