# resume-27: unchanged programs were refused

Found by a tester of saved runs.

## How it showed

Six sound programs got a `ResumeError`.

## Cause

Digests read ids, caches and global generators.

## Fix

Numba's functions and SciPy's distributions now resume. Objects with caches, and handles with two names, are computed again. So is a dict or a list that was made from a set: a digest has a sum over its numbers and strings, and a difference that leaves the sum equal refuses nothing.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`unchanged_program_resumes`, in `tests/resuming/`.
