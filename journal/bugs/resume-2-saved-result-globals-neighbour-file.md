# resume-2: a saved result had the globals of its neighbour in the file

Found by a tester of saved runs.

## How it showed

Five results made under five values of a global all came back with the first.

## Cause

One task unpickled up to 128 neighbours when the first of their names came up.

## Fix

That task now only reads bytes. Each value is unpickled by its own task, which is submitted when its name comes up.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`globals_of_its_neighbour`, in `tests/resuming/`.
