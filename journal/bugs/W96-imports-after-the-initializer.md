# W96: a worker's import sees what the initializer or a call has changed (open)

## How it showed

A module has `from config import RATE`, and the initializer sets `config.RATE`. The module has the new rate, where the standard pool's has the old one.
Likewise a module that sets an option of pandas, or a warning filter, as it is imported overrules the script's later choice. And a module that was imported before tenure has none of W94.

## Cause

The worker imports the module only when a call needs it.

## Fix

None. Importing all of the caller's modules first was tried in part by W5b, and emptied files (W91). Read such a value as `config.RATE` when it is needed,
import tenure first, and set options in one place.

## Tests

`test_a_known_difference_from_the_standard_pool_is_gone[W96]` in `tests/test_pools.py` is expected to fail.

## Cost

None.
