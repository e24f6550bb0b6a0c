# K43: a task's time limit was spent in waiting for a disk

## How it showed

In the review of [K41](K41-put-on-a-read-only-disk.md). One node's store was full, and other files filled its disk. A task with `timeout=10` and `max_retries=0` returned 5 MB there at once, and
failed with `TaskTimeoutError`, though another node had room.

## Cause

K41's fix made a worker wait 30 s for such a disk, where it had waited 3 s. The time limit runs until the output is stored.

## Fix

A task with a time limit is refused after 3 s, as before K41. It moves on or tries again, and that uses up no retry.

## Tests

`with_a_time_limit` in `tests/bugs/test_disks.py`, for an output and for a `put`. Both fail without the fix.

## Cost

Such a task runs again after a fault that other tasks wait out. If it catches the error of its own `put`, it sees that after 3 s. A limit of under 3 s can still be spent, as on any full node.
