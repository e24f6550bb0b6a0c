# R83: a preloaded module kept the old contents of a file (open)

Found by a tester of the operator's tools, at e9aff426.

## How it showed

The module read a file of rates as it was imported. The file was updated between jobs. The driver had 5, and tasks 3.

## Cause

Only the modules' own files were compared with what they had been at the import.

## Fix

During the import, an audit hook stamps each file that is opened for reading, whether or not it exists, and each folder that is listed (`_preload.py`). So is each path that Python code gives to `stat`, `lstat`, `access` or `readlink`, and the file of a descriptor that it opens. If a stamp has changed, the worker starts a fresh interpreter.

## Tests

- `test_a_preloaded_module_has_the_file_that_it_reads_as_that_is_when_the_job_starts` in `tests/bugs/test_procedures.py`.
- `test_a_preloaded_module_sees_a_file_that_has_appeared_since` in `tests/test_imports.py`.
- `tests/bugs/test_preloaded_inputs.py`, and `test_a_job_that_imports_a_preloaded_module_has_its_file_as_it_is_now` in `tests/bugs/test_preload_conditions.py`.

## Cost

A worker's start takes one `stat` for each such file. The hook cannot be removed, so each `open` in a worker of a node that preloads makes one more Python call.

## What is left

A file whose path and descriptor only native code uses, as with `pyarrow.fs`, is still not seen. The change is noticed if it shows in a public constant of the driver's copy ([R60](R60-preload-changes-answers.md)).
Otherwise it is not, as the `native-private` case of the last test shows.
Observing Python's own calls was tried, and covers the libraries that check a path first. What is left to try is tracing the import's system calls with `ptrace`, which containers may forbid.

## Review

Tried: what pandas, SciPy, scikit-learn, PyArrow, Dask and joblib read as they are imported does not cost them their preloading. Nothing was found.

The tests of this fix were reviewed with those of [R60](R60-preload-changes-answers.md#review).

## Outcome

Tried. Comparing private variables mended `native-private`, and ended the preloading of the real libraries: see [R60](R60-preload-changes-answers.md#outcome). It was undone. Tracing system calls was not tried.
