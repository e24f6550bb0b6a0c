# scale-4: a dropped input's lost copy is not replaced

Found by a tester of large jobs.

## How it showed

Two deaths 20 s apart, or a rolling restart and one death, lost 18 to 41 of 72 deterministic results.

## Cause

The owner forgot the second copy at the last hold, and asked no other node to take a value that was not held.

## Fix

The function that restores a held value's copies does the same for a dropped one. [The design](../copies-on-two-machines.md) has the cost.

## Test

`results_of_dropped_kept_inputs` in `tests/rebuilds/test_dropped_kept_inputs.py`. A slow link no longer sends copies elsewhere, so the driver has a disk of 64 MiB instead. In that form the two cases lost 42 and 21 of 72 results at e24b8baa.
