# R149: `pkgutil.iter_modules` finds none of the job's plugins on another machine

Found by a tester, in the review of 2abdb65e.

## How it showed

A task discovers plugins with `pkgutil.iter_modules()` or `pkgutil.iter_modules([folder])`. On a node without the driver's files it gets an empty list, with no error. A `glob` of that folder raises `UnsentDataError`, and a package's `__path__` is right.

No fault is needed. It breaks M13, D23.

## Cause

Files and lines are those of 2abdb65e. The cause was read in the code.

A listing is checked only if the job's code makes it (`_code/unsent.py:310`), and `pkgutil` is not taken for one of its listers. The `Importer` (`_code/importer.py`) has no `iter_modules`, so modules that are yet to be fetched are not listed.

## Fix

With no path, `iter_modules` now also gives the driver's top-level modules, which the worker asks the driver for. A folder that the job's code names raises `UnsentDataError` if the driver would find more there, as a `glob` does.
Either question makes that worker's results doubted. `tests/bugs/test_plugin_listings.py` requires those exact answers, since the tester's cases accept any error.

## Tests

They are in `test_everyday_scripts.py`. `pytest tests/bugs -k "jobs_plugins"` runs those and their controls.
