# resume-1: a saved `put` value kept the globals of the moment of its load

Found by a tester of saved runs.

## How it showed

A script priced a saved object under two values of a global. The first launch printed `[1, 2]`, and the resumed one `[0, 0]`.

## Cause

Every saved value came back as a task's result, whose methods have fixed globals.

## Fix

The index says which values were `put`. The driver loads those itself and puts them again, unless they are plain data. Version 1 did not record this, so its values still load as results.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`methods_of_a_saved_put_value`, in `tests/resuming/`.
