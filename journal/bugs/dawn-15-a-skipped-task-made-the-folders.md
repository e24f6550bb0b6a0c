# dawn-15: a skipped task made the folders

## How it showed

A tester of saved runs found it. A named task only makes folders. A relaunch that lacks them skips it, and later tasks raise `FileNotFoundError`.

## Cause

A folder that a task makes is not among its recorded files.

## Fix

None has been built yet.

## Tests

`dawn_15_`.
