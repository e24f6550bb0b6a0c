# R67: with no head, pickling and dropping handles fills the disk

Found by a tester, in the review of e9aff426.

## How it showed

With no head, pickling and dropping handles fills the disk.

## Cause

Files and lines are those of e9aff426.

- [holding 4](../finds/holding.md#4-with-no-head-a-job-that-pickles-and-drops-handles-fills-its-disk-and-fails-with-objectstorefullerror): owner/results/names.rs `has_room_to_keep` returns true for every result with a recipe unless the state is `AbsentDriver`. The recipe retains its arguments and dropped `put`s, which are never evicted. `lineage` cuts only held results, and only if the arguments are twice the output.

## Fix

When the store's own copies fill the disk and lineage is over its budget, the owner lets go of the oldest results that it keeps only for their names, and whose recipes
retain kept values (`give_up_names`). A result that is held, or for which a load is known to have given up, stays.

The owner cannot know of a load that has not reached it. So it does not hold names to the budget while the disk has room: promise 2 comes first.

## Tests

`pickles_and_drops_its_handles` in `tests/bugs/test_holding.py`.

## Cost

With no head, such a job still fills its disk with up to 5 minutes of arguments. A name that was loaded behind a cut, and is given up for a full disk, raises when it is read.
