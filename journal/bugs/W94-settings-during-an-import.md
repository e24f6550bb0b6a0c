# W94: a worker's import saw later settings, and undid them

## How it showed

- A module has `np.random.seed(0)`, and the initializer seeds each worker. All workers drew the same numbers.
- A module's constant was computed with the decimal precision, environment or directory that the script set after importing it. Under a later `np.seterr`, it raised.
- What a module drew as it was imported differed from worker to worker.

## Cause

A worker imports a module when a call needs it, which is after the settings and the initializer. A fork has it already.

## Fix

The caller notes those settings and the global generators around each local import (`_import_context.py`). The worker runs the import with them,
and then puts its own back. Dask's workers do so only for the decimal context and NumPy's error modes, since its own processes are spawned.

## Tests

"an import has the settings of its time" and "a module's seed does not undo" in `tests/test_changed_modules.py`.

## Cost

About 0.2 ms for each local import. A module's `np.random.seed` now counts as the script's does: an Executor goes on from it only with `max_workers=1`.
Other settings, such as pandas' options, are not taken back, but the import's changes to them are undone (W96).

## Review

An independent attack tried directories, variables, decimal contexts, error modes and seeds, in an Executor and in Dask: see
[W105](W105-generators-and-variables-at-import.md).
