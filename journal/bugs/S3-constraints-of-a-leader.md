# S3: a chain's next task was kept from the nodes that had failed the one before

## How it showed

Simulator seed 36767: a task was queued on a busy node for over 5 s, beside two idle ones.

## Cause

A lane kept the constraints of its first attempt for good. So no free CPU seemed to suit its follower, which was never recalled.

## Fix

A lane has the constraints of its first attempt that has not returned (`lanes.rs`).

## Tests

`a_follower_is_not_kept_from_the_nodes…`, in that file.

## Cost

8 bytes for each outstanding attempt.

## Review

Somebody else read the change, and found nothing. No new program was run.
