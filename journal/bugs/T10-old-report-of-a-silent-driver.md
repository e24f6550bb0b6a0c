# T10: a head in a minority went on reporting a driver as silent

## How it showed

In `check.py --theme flapping --seed 21`, a read got `OwnerLostError` from a driver that had been silent for 1 s. That this was the cause is inferred from the code.

## Cause

A head that comes to be in a minority restarts every member's clock, but it went on listing the drivers whose grace period had begun. Such a driver might
be back, and only out of that head's reach. A node that has the report gives up on the driver after half a second.

## Fix

A driver is reported only while its clock shows 6 s of silence. Its grace period is not ended, because it would then count against the head's quorum again.

## Tests

`a_head_that_comes_to_be_in_a_minority_stops_reporting_a_driver_as_silent` in `cluster/attendance.rs`.

## Cost

If the driver is really dead, a read that begins under such a head gives up after 8 s, as with no head.

## Review

One run on real processes: a driver's grace period began, all six nodes were paused, and the driver came back out of the head's reach.
Six reads, each while it was paused for 1.3 s, were right. This was not run without the fix, so it does not confirm the inferred cause.
