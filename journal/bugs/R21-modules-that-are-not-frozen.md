# R21: a module in a folder that tasks add is never frozen (open)

Found by a tester, in the review of e9aff426.

## How it showed

A module in a folder that tasks add is never frozen, nor is a module's absence. Rebuilds run edited code.

## Cause

Files and lines are those of e9aff426.

- [lineage 2](../finds/lineage.md#2-a-rebuild-runs-edited-code): `_code/importer.py:88,164`. A module in a folder that a task added is imported straight from disk, and never frozen.
- [modules 8](../finds/modules.md#8-a-job-has-two-versions-of-a-module): _code/importer.py:151,184 freeze only names from the driver's path; absence is not frozen (_code/sender.py, `_list_folders`).

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 4 cases of R21 in `tests/bugs/open.txt`, from `test_lineage.py` and `test_modules.py`. `pytest --runxfail tests/bugs -k "first_version_of_a_module or one_version_of_a_module or first_run_found_absent"` runs those and their controls.
