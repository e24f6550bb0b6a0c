# scale-5: drains discard a silent driver's last copies

Found by a tester of large jobs.

## How it showed

Two of three nodes drained while the driver was paused. Both reported success, and 39 to 45 of 400 kept results were lost.

## Cause

Only an owner could choose an heir, so a draining node dropped its orphans.

## Fix

The node finds an heir by itself, on another machine than the other copy's, or its drain fails. The heir reports the copy when the driver is back. [The design](../copies-on-two-machines.md) has the cost.

## Test

`two_drains_while` and `stay_on_two_machines_through_a_drain` in `tests/rebuilds/test_kept_results_on_machines.py`. The second lost 48 of 400 results before the fix.
