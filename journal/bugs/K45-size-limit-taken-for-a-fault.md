# K45: a size limit on the spill file was taken for a passing fault

## How it showed

In the review of [K41](K41-put-on-a-read-only-disk.md). A driver's held results had filled its store, and its spill file had reached `ulimit -f`. Other files took just over half of the disk.
A `put` waited, where it should have raised after 3 s.

## Cause

`has_filled_disk` compared the spill file with the whole disk, which says nothing about a limit or a quota.

## Fix

Both count as a full disk, as they did before K41.

## Tests

`has_reached_its_size_limit` in `tests/bugs/test_disks.py`, which fails without the fix. A quota was not tried.

## Cost

A quota that the user's other files have used up is not waited for.
