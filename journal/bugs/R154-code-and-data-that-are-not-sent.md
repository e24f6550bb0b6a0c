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

The `__file__` of a package's main module, and a module that has only a `.pyc` file.

## Tests

They are in `test_everyday_scripts.py`. `pytest --runxfail tests/bugs -k "module_by_its_name or data_beside_it"` runs those and their controls.

## Outcome

Tried. On a machine that lacks the driver's file, the `__file__` of a package's main module was moved to the node's copy of the package. `data_beside_it` passed.
But a task that returns `__file__`, which is right today, then gave another path with no error. So it was not kept. Nothing was tried for a module that has only a `.pyc` file.
