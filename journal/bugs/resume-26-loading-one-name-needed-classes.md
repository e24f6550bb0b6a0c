# resume-26: loading one name needed the classes of its neighbours

Found by a tester of saved runs.

## How it showed

A resumed launch failed with `KeyError` or `ModuleNotFoundError`, and cancelling one loaded name cancelled others.

## Cause

It has the cause of resume-2.

## Fix

Each value has its own task, and its entry lists only its own classes.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`unchanged_program_resumes` and `cancelling_a_saved`, in `tests/resuming/`.
