# resume-11: a run mixed two versions of a package on the nodes

Found by a tester of saved runs.

## How it showed

Nodes with another version joined after `init`, and the launch printed `[2.0, 1.0]`.

## Cause

Saving a new name added its version to the manifest before any check.

## Fix

A resumed launch checks a worker at its first checkpoint, saved or not.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`two_versions_of_a_package`, in `tests/resuming/`.
