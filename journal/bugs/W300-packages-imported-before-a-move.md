# W300: an installed package is imported in another directory than in the driver (open)

## How it showed

In a review of [W169](W169-surroundings-of-the-driver.md). An installed module reads a relative path as it is imported, and the script moves afterwards. A worker reads the file of that name in the new directory, with no error:

- For an inner module that the package's own import does not bring in. That was right before tasks followed their caller.
- For an import beside another thread. That was right before then too.
- In a pool, or if the move came before `init`. Both are older.

## Cause

The driver notes only whether a top-level package came before a move, and only tasks are told. A directory belongs to the whole process, so an import beside threads stays where it is.

## What was tried

Moving beside threads was built, and undone, since it left whole workers in the wrong directory. For the others, see [the outcome](#outcome).

## Tests

`W300-thread` in `tests/test_drivers_surroundings.py` is expected to fail.

## Outcome

Tried, and three of the four cases are fixed: an inner module, an Executor, and a move before `init`. The driver now notes the directory of each installed module's import: see [W232](W232-modules-that-move.md#outcome).

An import beside another thread still stays in the present directory. The attempt of [W301](W301-threads-beside-an-import.md#outcome) mended `W300-thread`, and was undone.
So do the imports of joblib and Dask, as in their own processes, unless one of the job's modules has moved.
