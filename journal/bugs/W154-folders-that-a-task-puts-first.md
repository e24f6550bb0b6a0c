# W154: a task's own `sys.path.insert` still lost to the driver's module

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

## What is left

If the folder exists only on the driver's machine, such as a `vendor` folder beside the script, it is not sent. The task then gets the
driver's other module of that name, if there is one. No fix has been tried, since it needs a way to send a folder that only a task
names. Test: `only_the_driver_has_counts`.

The task's folder also loses if the driver has imported any other module of that namespace package. A worker knows only whether the
driver had imported the top-level name. Test: `imported_a_sibling`.

## Review

The fix broke two programs that had been right, and both are mended.

- A `Path` on `sys.path`, which Python ignores, hid the driver's module, so the import failed. Test: `path_object_that_a_task_puts_first`.
- A task's forked child asked the driver about a namespace package's module, and raised. Test: `past_an_old_checkout`.
