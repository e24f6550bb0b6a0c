# W141: a worker imports a module under settings that its caller made later (open)

## How it showed

In the review of [W112](W112-what-a-child-misses.md). A script imported a module with `THIRD = Decimal(1) / 3`, and then set the precision to 4. From its
second function on, tasks got `0.3333`. After `np.seterr(all="raise")`, a module with `np.log(0)` in a table could not be imported. A module that read a variable
as it was imported got the value that a parent had set later. All were right at 69e2c57.

## Cause

A worker had the caller's settings before it imported what the caller had imported without them.

## Fix

A function that is sent with settings also says what each of its caller's modules was imported with, where that differs (`of_imports` in `_call_settings.py`).
The worker imports it with those, as a pool's worker does. A parent passes on what it was told.
Each module of an installed package gets the decimal context and NumPy's error modes of its import in the caller. One that the driver has not imported gets the present ones,
since the names of the package's imported modules travel too. Each module also gets the variables that a parent had at its import.

If tasks' code may make a setting, and imports inside a function, the driver tells them which of those modules it has imported, and with what (`imported_already`).
A parent passes that on, so its child's import of such a module ignores the parent's settings. A module that nobody has imported gets them.

## What is left

- A module that was imported before tenure has the record of tenure's import. So it gets a setting that came between the two. Nobody saw their order, and the opposite order needs the opposite answer.
- A parent makes a setting after it has imported a package, and its child imports an inner module that the parent has not. That gets the settings of the package's latest import.
  The parent does not know whether the driver has imported it, and then those are right. To send every task the driver's list is left to try.
- Tasks import a module that the driver has not, under one setting and then under another. Each worker has it with its own setting, where one process keeps the first. Only a record of every task's imports could tell.
- An Executor's worker imports an installed package in the present directory, so one that reads a relative path as it is imported has another file after a move. Tasks are right.
  The last review found this, also in the version before. No fix was tried. To give pools the list that tasks get (`_folders_of_imports`) is left to try.

W112's fix stays, since it was worse that no task had the precision which its script had set.

## Tests

In `tests/test_one_process.py`: "A module is not imported with", twice, "that only a child imports", "nor with its parent's variables" and `the_settings_of_its_time`.
"A child's first import" is a guard. `inner_module_that_only` and `came_after_its_import` each have a case that passes, and one that is expected to fail. `keeps_the_first_ones_settings` is expected to fail too,
and so is `W141-directory` in `tests/test_drivers_surroundings.py`.

## Cost

By reasoning: a pass over the caller's modules each time that a function is pickled with settings. A function that may make a setting, and that imports one of the driver's modules inside its code, is pickled twice.
A function with settings has the compressed names of the installed modules that were imported with others. After a parent's change to a variable, a child's pickle has those names uncompressed,
which may be thousands. Each import of an installed module copies the environment.

Measured with pandas, SciPy, scikit-learn and Dask imported, in three runs each, before and after the fix for inner modules:

| | Before | After |
|---|---|---|
| The driver's import of the four, s | 2.2 to 2.3 | 2.3 |
| A function's first call under a setting, ms | 10 to 12 | 10 to 11 |
| What its pickle says of imports, kB | 2 | 11 |
| A child's first call after its parent has set a variable, ms | 8 to 10 | 14 to 15 |
| What its pickle says of imports, kB | 1 | 46 |
| That child's import of the four, s | 1.7 to 2.2 | 2.1 to 2.2 |

## Review

An installed package still gave `0.3333`, or could not be imported under `all="raise"`. The reviewer mended that, and nobody has attacked the mend. Its test is `an_installed_package_is_imported_with`.
pandas, SciPy and scikit-learn gave what one process gives. Each import of an installed module now reads the two settings.

## A later review

Children that import the job's modules, pandas and SciPy inside their code, under a parent's precision, error modes, variable and directory, agreed with one process.
With pandas, SciPy, scikit-learn and Dask imported, pickling a function with a setting took 11 ms, against 3 ms before the fix. It takes 9 ms now that modules like the rest of their package are passed over sooner.

A later review found one more case. An installed package's inner module that only a task imports got the settings that the package's import had,
and not the caller's present ones. That is fixed for the driver's settings.

The review of that fix ran tasks and children that import SciPy and scikit-learn under NumPy's `raise`, a low precision and a parent's variable. They agreed with one process.
One program changed for the worse: a task imports the inner module, the script lowers the precision, and a second task imports it. One process and the version before keep 28 digits, and the second task now has 4.
A top-level module did that already. The fix stays, since that program relies on what an earlier task has left behind, while a script that sets its precision once had it ignored.

## Outcome

Tried. `W141-directory` was mended by [an attempt that made right programs wrong](W232-modules-that-move.md#review-of-that-attempt), and that was undone.

A module that was imported before tenure was given the default decimal context. That mended a program which imports it, sets the precision, and then imports tenure.
It broke the one that sets the precision first, which had 28 digits for 4 (`came_before_it_and_before_tenure` in `tests/test_import_guards.py`). Tenure runs only after both steps, so it cannot tell the two apart. It was undone.

Nothing was built for the two cases of inner modules that only tasks or children import.
