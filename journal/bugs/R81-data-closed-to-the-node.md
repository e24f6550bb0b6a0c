# R81: a package's data seemed absent to a node with its own user

Found by a tester of the operator's tools, at e9aff426.

## How it showed

The node saw the driver's folder, but was another user. A data file had mode 0600, or a folder 0700. In a task `configparser` gave the default, and `glob` found nothing.

## Cause

The files were sent, but `__file__` led to the driver's own whenever the worker saw the very same folder.

## Fix

`__file__` leads there only if the worker may read every file and folder of the parcel's manifest (`_code/importer.py`). Otherwise the package is treated as on a machine that does not see the driver's folder.

## Tests

`test_tasks_get_a_packages_data_that_only_the_drivers_user_may_read` in `tests/bugs/test_procedures.py`.

## Cost

Each worker makes two system calls for each file of such a package. One closed file, even an ignored one, takes from the whole package its way to the files that were not sent.

## What is left

By reading: the modes are checked once, at the import. And a package that was too large to send has no copy to fall back on.

## Review

The cost is a regression for a program that worked: one closed file that no task reads makes a readable file beside the package raise `UnsentDataError`
(`closed_file` in `tests/bugs/test_stopping.py`). The error came even where the task only asked whether the file exists, so no answer was wrong.

The job's copy of such a package now has links to the data files and folders that lie beside the driver's (`_link_data_beside`), and that case passes.
A file that is made there later, or lies further up or in a folder with code, still raises.
