# R48: on Python 3.12 and 3.13, `pathlib` and `shutil` get past the stand-ins for files (open)

Found by a tester, in the review of e9aff426.

## How it showed

On 3.12 or 3.13, `pathlib` and `shutil` get past the stand-ins for files.

## Cause

Files and lines are those of e9aff426.

- [python_versions 9](../finds/python_versions.md#9-changes-in-pathlib-and-shutil) has the cases and their causes.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 3 cases of R48 in `tests/bugs/open.txt`, from `test_python_versions.py`. `pytest --runxfail tests/bugs -k "walks_a_folder or removes_a_tree or files_that_it_has_removed"` runs those and their controls.
