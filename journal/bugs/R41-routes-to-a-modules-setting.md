# R41: tasks miss a module's setting that they reach by an unusual route (open)

Found by a tester, in the review of e9aff426.

## How it showed

A trade's property misses `config.RATE = 0.05` if there are 500 to 1,000 trades. Seven other routes miss it too.

## Cause

Files and lines are those of e9aff426.

- [modules 2](../finds/modules.md#2-a-property-of-a-modules-trades-misses-the-drivers-setting): right with a larger limit): _reach.py:270-291. The class is reached with no room left, so its `property` objects are not opened, but are marked in the shared `visited`. By reading, classmethods and decorated methods share this.
- [modules 10](../finds/modules.md#10-more-settings-that-silently-stay-at-their-default) has the cases and their causes.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 9 cases of R41 in `tests/bugs/open.txt`, from `test_modules.py`. `pytest --runxfail tests/bugs -k "property_of_a_modules_trades or whichever_way_its_module_keeps_it or loaded_by_its_path or are_a_default_argument"` runs those and their controls.
