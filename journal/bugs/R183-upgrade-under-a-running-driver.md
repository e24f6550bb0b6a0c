# R183: an upgrade of a driver's environment breaks its running job

Found by a tester, in the review of db4d1e7c.

## How it showed

The package was replaced under a running driver, as `pip install` does. The driver then ran a mixture of two builds. With the Python files of e9aff426 in place of db4d1e7c's, the first task that raised `KeyError` gave `TypeError: _Report.__new__() takes 6 positional arguments but 7 were given`. So did the first `Executor`, and the handler that finishes pools' calls at exit raised `AttributeError`. If the old environment is removed instead, the read raises `ModuleNotFoundError`.

It breaks U1, C16, O4, and the table of upgrades in docs/operating.md, which says that nothing happens to running jobs.

## Cause

Files and lines are those of db4d1e7c.

About twenty modules are imported only on first use, from whatever files are there by then: `_task_errors` (python/tenure/exceptions.py:55, and `get`), `_executor` and `dask` (python/tenure/__init__.py:32 and 34), and `_joblib` (python/tenure/_companions.py:46). The build's checksum is taken once, at import (crates/python/src/versions.rs:17).

## Outcome

Fixed. `import tenure` reads the texts of all its modules (`_own_modules.py`). A module that is imported later runs that text if its file has changed or gone.

The cost: about 1 MB in each process, and a millisecond or two at import. Other packages of the environment are not kept in this way, nor are the files from which a node starts interpreters.

## Tests

In `tests/bugs/test_operations_fourth_review.py`:

- `test_a_running_job_outlasts_an_upgrade_of_its_drivers_environment`

In `tests/bugs/test_folders_and_drains.py`:

- `test_a_running_job_outlasts_the_removal_of_its_drivers_package`

## Review

Nothing was found. On Python 3.11, 3.12 and 3.13, with warnings as errors, these work as before: tasks' errors and their tracebacks, `Executor`, `inspect.getsource`, `pkgutil`, `importlib.resources`, `importlib.reload` and `python -m tenure`. `import tenure` takes 1.2 MB more, and no time that could be measured.
