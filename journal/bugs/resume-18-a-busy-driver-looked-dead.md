# resume-18: a driver in one long native call lost its run

## How it showed

A tester of saved runs found this. A prune deleted the run, or a second driver got it.

## Cause

A Python thread renewed the lease, and could not run.

## Fix

A helper process renews the lease when that thread has been silent for 2 s, unless the driver is stopped. Looking at the process alone would have worked only on the driver's own machine. The cost is one more Python process for each driver that has a run.

## Tests

See `test_a_driver_in_one_long_native_call_keeps_its_run`.
