# H11: what tasks left stopped a node, or filled its disk

## How it showed

After a task had made a read-only folder, every start of its node ended with "Permission denied". And what ended jobs had
written in their working directories stayed on the disk, far past the limit of 2 GiB.

## Cause

Nothing can be removed from a read-only folder, and the node took that failure as fatal. The cache counted only the
size of what was sent.

## Fix

The node, `tenure down` and the cache make folders writable before they remove them. What still cannot be removed is
logged, and the node starts, since workers verify all that they use. The cache measures a slot once it is unused.

## Tests

`left_a_read_only_folder` and `files_that_ended_jobs_left`.

## Cost

One walk of each unused slot. Room is still made only when a node fetches a new parcel or working directory.

## Review

An independent search read the change, ran nothing against it, and found no mistake.
