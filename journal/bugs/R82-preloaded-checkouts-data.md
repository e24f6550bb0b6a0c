# R82: a preloaded package read the data of the node's checkout

Found by a tester of the operator's tools, at e9aff426.

## How it showed

The node had preloaded the job's package from a checkout of its own, whose sent files were equal. A task read that checkout's old copy of an ignored file. Or the checkout was updated during the job, and one call gave 3 and then 5.

## Cause

`__file__`, and every path that the import had made from it, stayed the node's.

## Fix

Since [R60](R60-preload-changes-answers.md), a module that the driver sends is never the preloaded one. The first fix was narrower.

The worker starts a fresh interpreter if the package has any file but Python source, or its source mentions `__file__`, unless it was preloaded from the driver's very own folder (`_preload.py`).

## Tests

- `test_a_task_never_gets_the_nodes_old_copy_of_a_file_that_was_not_sent` and `test_a_job_keeps_its_packages_data_when_a_node_that_preloads_it_gets_a_new_checkout` in `tests/bugs/test_procedures.py`.
- `test_a_sent_module_does_not_read_what_lies_beside_the_nodes_checkout` in `tests/test_imports.py`.

## Cost

A job that sends such a package gains nothing from `--preload` on those nodes. A `py.typed` is enough. Installed packages are not affected.

## What is left

By reading: a package of source alone could find its folder in another way, such as `inspect.getfile`, and read what lies beside it.

## Review

Read, and tried with pandas, SciPy, scikit-learn, PyArrow, Dask and joblib, which stay preloaded from job to job. Nothing was found.
