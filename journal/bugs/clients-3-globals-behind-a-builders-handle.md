# clients-3: a per-worker object missed a global behind one of its handles

## How it showed

A tester of batches and connectors found it. The global belonged to a `put` value or another per-worker object among the builder's arguments.

## Cause

The key loaded none of those handles.

## Fix

A build notes each class and global that its loads bring, with the value that the task's function has for it (`_per_worker/definitions.py`). Another function gets the object only if it has the same.
Keying by the loaded function would also be right, but would build again for every function.

## Tests

`follows_the_globals_behind_a_handle`.

## Cost

If only one of two functions mentions such a global, each has its own object.
