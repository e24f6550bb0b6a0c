# W87: an import missed a change that it read through another module

## How it showed

The driver imported `config` and `reader`, changed `config.RATE`, and then imported a module that calls `reader.rate()` as it
is imported. A task found there what the default rate gives, as at d808c23.

## Cause

Only a change in a module that it imports itself counted for an import.

## Fix

A change also counts if the statements that the import has run can reach the variable by name, through any functions
(`variables_read_by_import` in `_reach.py`). Defining a function reads nothing. So a module that only calls `reader.rate()` later is
not sent whole, which would be [W82](W82-imports-after-a-change.md).

## Tests

`test_an_import_has_the_change_that_it_read_through_another_module` and `test_an_import_that_has_not_read_a_change_is_not_sent_whole`.

## Cost

If a module uses a changed one through others, its import compiles it once more and searches the code that it names.

## Review

An independent review tried late imports with locks, connections, loggers, a process id and a table of 600 MB. An import that only added to
a log was sent whole, which is mended. One that reads a changing cache or setting through another module is now sent whole, as it already
was if it imported that module itself ([W82](W82-imports-after-a-change.md)). It then has the driver's values, and raises if its table does not fit
the store. The fix stays, since a default rate with no error is worse.
