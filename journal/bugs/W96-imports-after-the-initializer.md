# W96: a worker's import sees what the initializer or a call has changed (open)

## How it showed

A module has `from config import RATE`, and the initializer sets `config.RATE`. The module has the new rate, where the standard pool's has the old one.
Likewise a module that sets an option of pandas, or a warning filter, as it is imported overrules the script's later choice. And a module that was imported before tenure has none of W94.

## Cause

The worker imports the module only when a call needs it.

## Fix

Importing all of the caller's modules first was tried in part by W5b, and emptied files (W91). So the import stays late, and `_late_imports.py` hides the changes from it.
The worker notes the variables of each of the caller's modules as their import ends, with the small dicts, lists, sets, arrays and instances in them. While it imports
another, it takes back what has changed since. Afterwards it undoes the options that the import has set, and puts the import's warning filters behind those that raise.
For Dask this holds for the modules that the top of the script imports, since its own processes are spawned.

A dict, list, set or array of up to 64 MiB is noted too, if an import that is still to come may compute with it.

A neighbour is fixed too. If the script had connected before an import that uses the connection, a late import lost the one that the initializer had made in its place.

## Still open

A late import still sees the worker's changes in these cases:
- The change is inside a frame, a series, a value of over 64 MiB or one with over 100,000 containers in it, or to a value that is no plain data. Taking the last back would keep dropped files open.
- The changed module has a list, dict or set of over 10,000 entries whose length has changed, and with which no import computes.
- The program's source removes entries of `sys.modules`, or tests for them. It may be importing a module again so that it sees a change.
- The worker has other threads, which would see the earlier values meanwhile. Options are then not undone either.
- A loop over the changed dict or set is making the import, and would lose its place.
- The changed module was imported before tenure, or the script has given it something like a connection. The worker may lack the script's changes to it, and the
  initializer may be repeating them. An import must see that.

An import also reads the final options of libraries, and a module that was imported before tenure has none of W94.
The long list and the options have cases that are expected to fail: `about and late_import` in `tests/bugs/test_leftover_cases.py`.

Read such a value as `config.RATE` when it is needed, and import tenure first.

## Tests

In `tests/test_pools.py`: "a module does not import what the initializer has set", which is the first example, and "nor does it for Dask". In `tests/test_changed_modules.py`:
"a late import sees nothing" and the four projects after it. `test_a_known_difference_from_the_standard_pool_is_gone[W96]` is expected to fail, with a series.
"a late import does not see what a call has changed in a large table" is its earlier program.

## Cost

Until it has imported all of the caller's modules, a worker keeps the plain values that their variables first had, and copies of the small ones and of those tables. Each late import compares those of the modules that it uses.
The names of the caller's modules are sent to the workers.

## Review

Programs were compared with `ProcessPoolExecutor` and with the code before the fix. Four had been right, and the fix broke them. All are right again:
- A dict that the initializer had refilled was left in another order.
- A call that dropped a module from `sys.modules` and imported it got the old value.
- An import found a large table that had grown beside its old length, and failed an assertion.
- With a cache of a million entries, 20 late imports took 10 s where they take 0.5.

The first three have tests in `tests/test_changed_modules.py`. An array over shared memory is no longer taken back, since other processes would see that.
An Executor, Dask and joblib, each with an initializer and a node killed, printed what the standard ones do.

Two costs stay. If a dict has changed, a late import takes 30 ms more in a worker with two million objects. And an import can still find an old small value beside
a new one that is not taken back, such as a connection or an entry of a large table.

## Review of the later fix

An independent attack found that a table of 200,000 rows of lists cost each worker 9 s and 250 MB, since every row was noted apart. A table with over 100,000
containers inside it is now left as it is, as before. The test is `does_not_copy_each_row`.

A second attack changed a large array, dict and list in the initializer, before an import that reads them. All three gave the standard pool's answers.

## Outcome

Tried. A pool's worker imported all of the caller's modules before the initializer, as a fork has them. `[W96]` passed. But a module that no call needs then emptied the driver's file with a command, with no error
(`module_that_no_call_needs` in `tests/test_import_guards.py`). That loses results, so it was undone.

Three more were tried. Giving the import the options that the caller had at the pool's first call mended `late_import_after_an_option`. But a module that the caller had imported before it set an option then read the new value,
with no error, though the initializer had set the old one again. That program is right today. Taking changes back although the program touches `sys.modules` broke "a call imports a module afresh" in `tests/test_changed_modules.py`.
Taking back a list of over 10,000 entries that is small enough to be noted mended `late_import_beside_a_long_list`, but was reverted after its review.

## Review of the long list

Eighteen programs were compared with the standard pool and with the build before. The fix mended five, and made two silently wrong. In those a call changes both the long list and a frame or a deque beside it, which cannot be taken back.
The import then had the old list with the new frame, and gave 400 for 300 (`in_step_with_its_frame` in `tests/bugs/test_review_of_leftovers.py`). The frame may be in any module, so no small mend was plainly safe.

A short list beside a deque has the same mismatch, with or without that fix.
