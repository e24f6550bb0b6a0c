# R48: on Python 3.12 and 3.13, `pathlib` and `shutil` get past the stand-ins for files

Found by a tester, in the review of e9aff426.

## How it showed

On 3.12 or 3.13, `pathlib` and `shutil` get past the stand-ins for files.

## Cause

Files and lines are those of e9aff426.

- [python_versions 9](../finds/python_versions.md#9-changes-in-pathlib-and-shutil) has the cases and their causes.

## Fix

- The check of a listing looks past 3.12's `Path._scandir`.
- The stand-in for `os.lstat` is there from the start of a worker's import, since 3.13's `rmtree` fails if it is replaced in mid-walk.
- 3.13's `Path.glob` is made to look `os.scandir` and `os.lstat` up at each call, once an import has removed a file of the driver's.
- Two more places knew `pathlib`'s frames only by the name that it has until 3.12: the check for a mapped file, and that of a preloaded module.

By reading, on 3.13 another thread's `rmtree` can still fail with `AssertionError` if a worker's import begins or ends in the middle of it.

## Tests

`walks_a_folder`, `removes_a_tree` and `files_that_it_has_removed` in `tests/bugs/test_python_versions.py`, which were expected failures.

## Review

On Python 3.11 to 3.13, an import globbed and removed a tree, and kept `os.lstat` in a variable and in a class. All gave the right answers, though what it kept is the stand-in.
