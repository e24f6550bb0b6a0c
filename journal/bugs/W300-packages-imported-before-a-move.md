# W300: an installed package is imported in another directory than in the driver (open)

## How it showed

In a review of [W169](W169-surroundings-of-the-driver.md). An installed module reads a relative path as it is imported, and the script moves afterwards. A worker reads the file of that name in the new directory, with no error:

- For an inner module that the package's own import does not bring in. That was right before tasks followed their caller.
- For an import beside another thread. That was right before then too.
- In a pool, or if the move came before `init`. Both are older.

## Cause

The driver notes only whether a top-level package came before a move, and only tasks are told. A directory belongs to the whole process, so an import beside threads stays where it is.

## What was tried

Moving beside threads was built, and undone, since it left whole workers in the wrong directory. Nothing was built for the others. A fix is left to try: note the directory of each installed module's import.

## Tests

The `W300` cases in `tests/test_drivers_surroundings.py` are expected to fail.

## Outcome

Tried, and undone. The driver noted the directory of each installed module's import, which mended an inner module, an Executor, and a move before `init`.
That was part of [an attempt that made right programs wrong](W232-modules-that-move.md#review-of-that-attempt). None of those was about an installed module, so this part is left to try alone.

The attempt of [W301](W301-threads-beside-an-import.md#outcome) mended `W300-thread`, and was undone too.
