# R149: `pkgutil.iter_modules` finds none of the job's plugins on another machine (open)

Found by a tester, in the review of 2abdb65e.

## How it showed

A task discovers plugins with `pkgutil.iter_modules()` or `pkgutil.iter_modules([folder])`. On a node without the driver's files it gets an empty list, with no error. A `glob` of that folder raises `UnsentDataError`, and a package's `__path__` is right.

No fault is needed. It breaks M13, D23.

## Cause

Files and lines are those of 2abdb65e. The cause was read in the code.

A listing is checked only if the job's code makes it (`_code/unsent.py:310`), and `pkgutil` is not taken for one of its listers. The `Importer` (`_code/importer.py`) has no `iter_modules`, so modules that are yet to be fetched are not listed.

## Proposed fix

Count `pkgutil` among the listers, and give the `Importer` an `iter_modules` that lists the driver's names.

## Tests

The cases of R149 in `tests/bugs/open.txt`, from `test_everyday_scripts.py`. `pytest --runxfail tests/bugs -k "jobs_plugins"` runs those and their controls.
