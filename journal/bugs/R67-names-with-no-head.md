# R67: with no head, pickling and dropping handles fills the disk (open)

Found by a tester, in the review of e9aff426.

## How it showed

With no head, pickling and dropping handles fills the disk.

## Cause

Files and lines are those of e9aff426.

- [holding 4](../finds/holding.md#4-with-no-head-a-job-that-pickles-and-drops-handles-fills-its-disk-and-fails-with-objectstorefullerror): owner/results/names.rs `has_room_to_keep` returns true for every result with a recipe unless the state is `AbsentDriver`. The recipe retains its arguments and dropped `put`s, which are never evicted. `lineage` cuts only held results, and only if the arguments are twice the output.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The case of R67 in `tests/bugs/open.txt`, from `test_holding.py`. `pytest --runxfail tests/bugs -k "pickles_and_drops_its_handles"` runs those and their controls.
