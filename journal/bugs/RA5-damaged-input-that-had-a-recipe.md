# RA5: a damaged copy of a dropped input loses a plain result, though both had recipes (open)

A loss. Found by a tester, in the review of fb957a63. The cause was read in the code, and no fix has been tried.

## How it showed

A plain result was made from a sparse matrix, whose handle was dropped. The driver's disk damaged a few bytes of its copy of the matrix, and the result's node was killed.
The read raised `ObjectLostError`: "no task can rebuild it". With a dense array in place of the matrix it is right. Unlike K40, no `put` is involved, and a rebuild would have matched.

## Cause

`keep_for_recipes` (`owner/results/doubted.rs`) gives up a dropped doubted value's recipe, and the sweep frees the runner's copy. So a value that had two copies and a recipe has one copy on one disk.

## Proposed fix

Keep the recipe as a last resort, at least while it retains no kept values and the lineage is within its budget. A pack would do beyond that.

## Tests

`test_a_dropped_doubted_input_is_rebuilt_if_its_owners_disk_has_damaged_it`, in `tests/bugs/test_core_under_faults.py`.
