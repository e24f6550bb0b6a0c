# R83: a preloaded module kept the old contents of a file (open)

Found by a tester of the operator's tools, at e9aff426.

## How it showed

The module read a file of rates as it was imported. The file was updated between jobs. The driver had 5, and tasks 3.

## Cause

Only the modules' own files were compared with what they had been at the import.

## Fix

During the import, an audit hook stamps each file that is opened for reading, whether or not it exists, and each folder that is listed (`_preload.py`). If a stamp has changed, the worker starts a fresh interpreter.

## Tests

- `test_a_preloaded_module_has_the_file_that_it_reads_as_that_is_when_the_job_starts` in `tests/bugs/test_procedures.py`.
- `test_a_preloaded_module_sees_a_file_that_has_appeared_since` in `tests/test_imports.py`.

## Cost

A worker's start takes one `stat` for each such file. The hook cannot be removed, so each `open` in a worker of a node that preloads makes one more Python call.

## What is left

Python raises no audit event for `stat`, or for a file that native code opens. So a module that only asks whether a file exists, or reads it with PyArrow or HDF5, still keeps what it saw.
`test_a_preloaded_module_has_a_file_that_native_code_reads_as_it_is_now` in `tests/bugs/test_preloaded_inputs.py` shows it.

## Review

Tried: what pandas, SciPy, scikit-learn, PyArrow, Dask and joblib read as they are imported does not cost them their preloading. Nothing was found.
