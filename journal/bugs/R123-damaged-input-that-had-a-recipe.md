# R123: a damaged copy of a dropped input loses a plain result, though both had recipes

A loss. Found by a tester, in the review of fb957a63.

## How it showed

A plain result was made from a sparse matrix, whose handle was dropped. The driver's disk damaged a few bytes of its copy of the matrix, and the result's node was killed.
The read raised `ObjectLostError`: "no task can rebuild it". With a dense array in place of the matrix it is right. Unlike K40, no `put` is involved, and a rebuild would have matched.

## Cause

`keep_for_recipes` (`owner/results/doubted.rs`) gives up a dropped doubted value's recipe, and the sweep frees the runner's copy. So a value that had two copies and a recipe has one copy on one disk.

## Fix

The value keeps its recipe as a last resort. The history behind it counts against the lineage budget, and is packed like that behind a replica.
The recipe still goes if it retains other kept values, and all those would exceed an eighth of the store. The value is then like a dropped `put`.

## Tests

`test_a_dropped_doubted_input_is_rebuilt_if_its_owners_disk_has_damaged_it`, in `tests/bugs/test_core_under_faults.py`.

## Review

Dropped `put`s, doubted inputs and a chain of 600 steps were put behind kept values. The driver kept at most 7 MB more than before, with a store of 80 MB. Nothing was found.
