# S30: a store that was full of views blamed its disk

No value was wrong.

## How it showed

Simulator seeds 16065, 26324, 29086, 32750, 33160 and 38963 broke `ErrorsHaveCause`. A task was refused room after 3 s, with an error which said that the disk was at fault. Such a disk must be waited for.

## Cause

A refusal that named no holders stood for a disk at fault. But a store has no holder to name either when views of freed values are all that fill it. The user was then sent to check a sound disk,
and the task's owner retried it for 5 minutes.

## Fix

The refusal says whether the disk is at fault (`StoreFull`), and the error for such a store says to drop views. The oracle reads that field, as it read the method that this replaces.

## Tests

`a_disk_is_not_blamed_for_a_store_that_is_full_of_views_of_freed_values`, in the simulator's `cases`, fails without the fix. No test reads the new text of the error.

## Cost

`StoreFull` has one more field, so the protocol has changed.

## Review

Each place that makes a `StoreFull` was read. The one whose meaning changed besides, a restore from disk, has its refusal dropped unread. No new program was run, and the fix was kept.

A second reviewer filled a driver's store with views of freed values, with a limit on its spill file's size. `put` raised the new error after 3 s, the views stayed right, and `put` worked once they were dropped.
With a disk full of held results, the error named their holder.
