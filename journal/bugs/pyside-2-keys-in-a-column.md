# pyside-2: keys of a global table missed it as the cells of an array

## How it showed

A reviewer who looked for known causes in other places found it. Each lookup gave its default.

## Cause

The search for such keys entered neither arrays nor frames.

## Fix

Whatever it cannot enter is pickled, and the pickle's objects are checked.

## Tests

`keys_of_a_global_table_in_a_column`.

## Cost

In a program that has such a table, those arguments are pickled twice.
