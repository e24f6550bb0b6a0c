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

Dask's imports have the generators too (`_import_context.py`).

So has a task's import, if the program seeds and the module's own statements drew (`_task_imports.py`). The task's own generator is put back afterwards.

In a pool, an import that adds to a variable begins with the value that it began with in the caller. If it ends with the caller's result, the worker's
value is put back. Any other result stays, since it may be a path on that machine. Other imports do not begin with the earlier value, or
`setdefault("RUN", new_id())` would make up another id in each worker.

## Still open

A task's import still draws other numbers if it also makes a generator, keeps a drawn integer or string, or has code that may use values up, such as a count or a `global`. All workers might otherwise draw alike.
The same goes if it uses a module that seeds, and the script has seeded again in between. An import that counts in an environment variable counts twice.

## Tests

`seed_does_not_undo_that_of_a_dask_task` and `draws_what_the_drivers_did` in `tests/test_sent_state.py`, and "imports add to environment variables once" in
`tests/test_changed_modules.py`. The case `W105` is expected to fail, with a generator.

## Cost

A Dask run carries up to 7 KiB for each module whose import draws or seeds, and a task's function for each that draws.

## Review

An independent attack tried Dask tasks whose modules seed and draw at import. What an import draws is right. One thing has changed: a module's
`seed(0)` no longer seeds what a Dask task draws later. Those numbers now differ from run to run, where every worker used to draw the same ones.

## Review of the later fix

An independent attack found eight seeded programs that had been right and were now wrong, with no error. Their workers all got the same seed, the same
buffer of draws or the same name for a scratch file, so that six draws gave three numbers. A module now draws afresh in each worker, as before the fix, if it
keeps an integer, a string or a path that it has drawn, has a generator, or has code that uses values up (`pop()`, `next`, or a global that it counts in).
The test is `do_not_share_a_seed`. What is left is [W131](W131-draws-that-calls-use-up.md).

The change to environment variables held. With or without it, a late import undoes the initializer's value of a variable if, in the caller, it assigned the value that was there already.

A second attack found six more seeded programs whose workers repeated each other. A module now also draws afresh if it has `global` or `nonlocal`, counts in an attribute,
writes to a global table, or draws in a class's body. So it does if it draws into a dict or an instance that has an integer or a string, or if any file pops from what it drew.
A table of scenarios in such a module ignores the seed, as before the fix. The fix stays: a plain table is the common case, and one process never gave the old numbers.

## Review of an attempt that was undone

With the analysis that [W131](W131-draws-that-calls-use-up.md) describes, a module kept the driver's draws if its generator, count or `global` seemed to have nothing to do with them.
Of 22 programs that use draws up, and whose workers had each drawn their own, four now gave every worker the same numbers: a pool that is a default argument, a buffer that a helper fills in place,
an order that is shuffled in place, and a generator with a constant seed that picks from a drawn pool. The analysis also took tables for streams, so all of it was removed.

## Outcome

Tried. The exemptions were deleted, so that every import of a seeded program had the driver's draws. `[W105]` passed. But workers then shared seeds, names and streams, with no error (`do_not_share_a_seed`), which is more of [W131](W131-draws-that-calls-use-up.md#outcome).
It was undone. Nothing was built for the count in an environment variable.
