# resume-10: a launch recorded the checksum of code that it had not run

Found by a tester of saved runs.

## How it showed

A deployment between the script's start and `init` gave the next launch old values.

## Cause

The manifest reads the disk.

## Fix

Each name also has the digest of the code that the driver had loaded.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`deployed_while_a_launch_starts`, in `tests/resuming/`.
