# leads-11 (part of known-5): a value is freed under a handle that was loaded behind a cut

Found by a tester who reproduced the known bugs.

## How it showed

`pickle.loads` returned a handle during a cut of 14 s, and the owner then let go. The read raised `ObjectFreedError`, if the `put` took a sixth of the store.

## Cause

The owner kept such values only up to an eighth of its shared memory, though they go to disk.

## Fix

It keeps them within its share of room, which includes a quarter of the disk, and gives the oldest up if the disk fills. The rest of known-5 is open: a cut that outlasts the verdict by 2 minutes, an owner beyond its share, and a handle two levels down. Having `pickle.loads` raise in place of returning an unconfirmed handle is left to try.

## Test

`tests/references/test_handles_behind_a_cut.py`. The simulator's disks do not say how much room they have, so the old limit holds there, and its case `keeps_a_put_of_half_the_store` still fails. A first version had no limit on such a disk, and let names fill it.
