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

A neighbour is fixed too. If the script had connected before an import that uses the connection, a late import lost the one that the initializer had made in its place.

## Still open

A late import still sees the worker's changes in these cases:
- The change is inside a value of over 64 KiB, or to a value that is no plain data. Taking it back would need a copy of every table in every worker, and would keep dropped files open.
- The worker has other threads, which would see the earlier values meanwhile. Options are then not undone either.
- A loop over the changed dict or set is making the import, and would lose its place.
- The changed module was imported before tenure, or the script has given it something like a connection. The worker may lack the script's changes to it, and the
  initializer may be repeating them. An import must see that.

An import also reads the final options of libraries, and a module that was imported before tenure has none of W94.
Read such a value as `config.RATE` when it is needed, and import tenure first.

## Tests

In `tests/test_pools.py`: "a module does not import what the initializer has set", which is the first example, and "nor does it for Dask". In `tests/test_changed_modules.py`:
"a late import sees nothing" and the four projects after it. `test_a_known_difference_from_the_standard_pool_is_gone[W96]` is expected to fail, with a large table.

## Cost

Until it has imported all of the caller's modules, a worker keeps the plain values that their variables first had, and copies of the small ones. Each late import compares those of the modules that it uses.
The names of the caller's modules are sent to the workers.
