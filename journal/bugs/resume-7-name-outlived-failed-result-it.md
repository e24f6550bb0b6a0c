# resume-7: a name outlived a failed result that it stemmed from

Found by a tester of saved runs.

## How it showed

A total that had left out a failed checkpoint was kept after that one succeeded.

## Cause

A checkpoint counted by its name, though the index had nothing for it.

## Fix

The index has a digest of every ready result that is not saved, and `stems.py` compares it.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`with_a_failed_item`, `left_out_a_failed_checkpoint` and `never_reached_it`, in `tests/resuming/`.
