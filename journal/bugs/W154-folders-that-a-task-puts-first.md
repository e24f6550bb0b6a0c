# W154: a task's own `sys.path.insert` still lost to the driver's module (open)

## How it showed

A task put a folder first on its path, and imported `models.risk`, where `models` has no `__init__.py` there or in the driver. It got
the driver's module, with no error.

## Cause

[W35](W35-path-of-a-task.md) looked only for the top-level name, and passed over a namespace package.

## Fix

It looks for a namespace package's modules too (`_code/importer.py`). Those that only the driver has still come from the driver.

## Tests

`counts_for_a_namespace_package_too` in `tests/bugs/test_shipped_code.py`.

## Cost

None is known.

## Two more cases

If the folder existed only on the driver's machine, such as a `vendor` folder beside the script, the task got the driver's other module of that name. A worker now asks the
driver which modules such a folder has, and the driver sends the one that is imported, unless it has imported its own (`folder/...` in `_code/sender.py`).
It costs a request for each such folder in a worker. Tests: `only_the_driver_has_counts` and `folder_beside_a_module`.

The task's folder also lost if the driver had imported any other module of that namespace package. The worker now asks about the module itself. Test: `imported_a_sibling`.

## Review

The fix broke two programs that had been right, and both are mended.

- A `Path` on `sys.path`, which Python ignores, hid the driver's module, so the import failed. Test: `path_object_that_a_task_puts_first`.
- A task's forked child asked the driver about a namespace package's module, and raised. Test: `past_an_old_checkout`.

## Review of the two more cases

At first the driver sent every module of such a folder, even where the node had an equal checkout. The module then missed the data file beside it. A task that
imported `model` from one folder and then from another got the first twice, with no error. Both were right before.

A module is now sent only if the node's folder lacks it and the driver has another of that name. The test is `folders_of_an_equal_checkout`.
So a node's old checkout still wins, and that case of `folder_beside_a_module` is expected to fail.

Another reviewer ran three tasks on one machine: a `vendor` folder with a data file, one name from two folders in turn, and a relative entry beside a module that the driver had imported. All agreed with one process.

## Outcome

Tried, and the wrong answer is now an error. A module that a task finds in a folder which it has put on `sys.path` is compared with the driver's file, if that folder is in another checkout on the node (`check_code` in `_code/unsent.py`).
If they differ, and no task has written it, the import raises `RuntimeError`, as the reading of a data file does. The test is `folder_that_a_task_adds` in `tests/test_old_checkouts.py`.

It costs a question to the driver for each such import. A module that each machine keeps differently in such a folder is now refused. The driver's version is not sent, so that case of `folder_beside_a_module` is still expected to fail.

## Review of the refusal

It also refuses an extension that each machine has built in its own checkout, since the bytes differ, and a module that the task has just written there with a command.
Both programs were right (`node_has_built` in `tests/bugs/test_review_of_imports.py`, which is expected to fail). A module that the task writes, copies or renames in Python is loaded.
The fix stays: the error names the file, and an extension that was built from old sources would be silently wrong.
