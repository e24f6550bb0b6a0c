# W141: a worker imports a module under settings that its caller made later (partly open)

## How it showed

In the review of [W112](W112-what-a-child-misses.md). A script imported a module with `THIRD = Decimal(1) / 3`, and then set the precision to 4. From its
second function on, tasks got `0.3333`. After `np.seterr(all="raise")`, a module with `np.log(0)` in a table could not be imported. A module that read a variable
as it was imported got the value that a parent had set later. All were right at 69e2c57.

## Cause

A worker had the caller's settings before it imported what the caller had imported without them.

## Fix

A function that is sent with settings also says what each of its caller's modules was imported with, where that differs (`of_imports` in `_call_settings.py`).
The worker imports it with those, as a pool's worker does. A parent passes on what it was told.
An installed package gets the decimal context and NumPy's error modes with which the caller last imported one of its modules.

## What is left

- A parent makes the setting, and its child imports, inside a function, a module that the driver has imported and the parent has not. Nothing tells the child's worker
  whether one process would have imported it by then. Importing every such module with the defaults would be wrong where the import really is the first.
- By reasoning: an installed package has one record for all its modules, and one imported before tenure has that of tenure's import. So it gets a setting that
  came before either. It also gets a parent's variables.

W112's fix stays, since it was worse that no task had the precision which its script had set.

## Tests

"A module is not imported with", twice, in `tests/test_one_process.py`. The case `W141` there is expected to fail.

## Cost

By reasoning: a pass over the caller's modules each time that a function is pickled with settings.

## Review

An installed package still gave `0.3333`, or could not be imported under `all="raise"`. The reviewer mended that, and nobody has attacked the mend. Its test is `an_installed_package_is_imported_with`.
pandas, SciPy and scikit-learn gave what one process gives. Each import of an installed module now reads the two settings.
