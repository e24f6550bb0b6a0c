# W87: an import misses a change that it read through another module (open)

## How it showed

The driver imports `config` and `reader`, changes `config.RATE`, and then imports a module that calls `reader.rate()` as it
is imported. A task finds there what the default rate gives, as at d808c23.

## Cause

Only a change in a module that it imports itself counts for an import.

## Fix

None. Within a package every module uses every other through `__init__`, so following the imports further would send most
late imports whole, which is [W82](W82-imports-after-a-change.md). Import `config` in that module too.

## Tests

`test_a_known_difference_in_a_modules_state_is_gone[W87]` is expected to fail.

## Cost

None.
