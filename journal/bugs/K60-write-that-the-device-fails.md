# K60: a `put` was lost when the device failed a write that the page cache had taken

It lost data. No value was wrong.

## How it showed

While looking for the avoidable part of [K40](K40-put-on-a-damaged-disk.md). A driver's disk was a thin volume, whose pool was full for 4 s. Every `put` succeeded. Once the
spill file's pages had left the cache, a read of those values timed out, since the disk had nothing to give.

## Cause

A spill counted as done when `write` returned, and its shared memory was used again. The kernel writes to the device later, and tells only those who ask that it failed.

## Fix

A spill of a value with no recipe is done only when `sync_file_range` has succeeded (`crates/node/src/disk.rs`). If that fails, the value stays in memory, and the disk counts as
at fault, as in [K41](K41-put-on-a-read-only-disk.md). Spills that are queued together share one wait. A process that writes a value straight to the disk waits in the same way.

The bytes are not read back. A device that says that it has them and has not is K40. A failed write of a copy that its owner decides to keep only when it is already
on the disk or on its way there, or one whose error another process's wait has taken first, is [R16](R16-writes-that-share-an-error.md).

## Tests

`fails_writes_behind_the_page_cache` in `tests/bugs/test_disks.py`, which failed without the fix. It needs a loop device, and is skipped without one.
`lacks_sync_file_range` there covers sandboxes.

## Cost

`put` beyond the store's size now goes at the device's speed, and not the page cache's. Two runs of each on a busy machine, with a store of 50 MB:

| Values | Before | After |
|---|---|---|
| 125 of 8 MiB | 1.4 and 2.4 s | 3.1 and 4.4 s |
| 5,000 of 100 KB | 0.9 and 1.0 s | 2.0 and 2.5 s |
| 100,000 of 2 KB | 10.5 and 11.6 s | 13.2 and 13.4 s |

Results that can be rebuilt are spilled as before, but one that its worker writes straight to the disk waits too.

## Review

Somebody who did not write the fix found two faults, on real processes. Both are mended, by using `fdatasync` there:

- **On an overlay, such as a container's `/tmp`, the value was still lost.** `sync_file_range` succeeds there and does nothing. The test now has that case. Puts beyond the store's size took
  about twice as long there as with no wait.
- **A sandbox that refused the call with `EINVAL` or `EOPNOTSUPP` counted as a failing disk**, so a `put` that used to succeed waited for it.

These found nothing: a spill file on tmpfs, `ENOSYS`, and a wait of 4 s for each call, which only made `put` slower. The test leaves no loop device behind. NFS was not tried, nor two processes whose waits fail at once.

A second reviewer attacked those mends, on the failing thin volume with and without an overlay. Six threads put 24 values of 3 MB, 8 of up to 15 MB, or 2,000 of 30 KB. All read right after the cache was dropped.
