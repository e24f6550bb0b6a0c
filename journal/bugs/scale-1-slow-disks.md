# scale-1: a paused driver loses kept results if disks are slow

Found by a tester of large jobs.

## How it showed

A driver was paused for 30 s, and lost about 545 of 1,000 kept results. No node failed.

## Cause

Both nodes removed every orphan that had not reached the disk 7 s after the verdict.

## Fix

An irreplaceable copy stays in memory until the disk has taken it. [The design](../copies-on-two-machines.md) has the cost.

## Test

`though_disks_are_slow` in `tests/rebuilds/test_kept_results_on_machines.py`.
