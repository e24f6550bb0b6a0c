# R154: Some of the job's modules and package data do not reach another machine (open)

Found by a tester, in the review of 2abdb65e.

## How it showed

A task calls `importlib.import_module("2024_model")` or `"fx-model"`, for a file beside the script that the driver has not imported. On another machine it raises `ModuleNotFoundError`. So does a top-level module that has only a `.pyc` file.

Under `python -m desk.main`, a task of that module cannot open its package's data by `__file__`, though the package is sent.

No fault is needed. It breaks D23, M13.

## Cause

Files and lines are those of 2abdb65e. The cause was read in the code.

`local.module_names` (`_code/local.py:99`) lists only identifiers, and `locations` only `.py` and `.so`. Paths are moved to the node's copy only for a module that has a home (`_globals.py:66`), and `__main__` has none.

## Fix

Every name without a dot is now listed as a module.

## Still open

Nothing has been tried for the `__file__` of a package's main module, or for a module that has only a `.pyc` file.

## Tests

They are in `test_everyday_scripts.py`. `pytest --runxfail tests/bugs -k "module_by_its_name or data_beside_it"` runs those and their controls.
