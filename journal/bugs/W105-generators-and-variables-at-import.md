# W105: a worker's import draws other numbers, or adds to an environment variable twice (open)

## How it showed

- A Dask task seeded NumPy and then imported a module that has `seed(0)`, which undid the task's seed. A table that a module drew as it was
  imported ignored the script's seed. **Both are fixed for Dask.**
- In a plain task, such a table still ignores the script's seed, as at d808c23.
- A module runs `os.environ["FLAGS"] += " -v"`, and a pool's workers have the flag twice. At d808c23 they had it once.

## Cause

[W94](W94-settings-during-an-import.md) gave an import the generators of its time only in an Executor. And it leaves to the worker the
variables that an import sets, though the worker starts with the caller's final ones.

## Fix

Dask's imports have the generators too (`_import_context.py`). No fix was built for the others: tasks do not use that mechanism, and nested
imports that add to one variable would have to be repeated in order.

## Tests

`seed_does_not_undo_that_of_a_dask_task` in `tests/test_sent_state.py`. The cases `W105-draws` and `W105-variable` are expected to fail.

## Cost

A Dask run carries up to 7 KiB for each module whose import draws or seeds.

## Review

An independent attack tried Dask tasks whose modules seed and draw at import. What an import draws is right. One thing has changed: a module's
`seed(0)` no longer seeds what a Dask task draws later. Those numbers now differ from run to run, where every worker used to draw the same ones.
