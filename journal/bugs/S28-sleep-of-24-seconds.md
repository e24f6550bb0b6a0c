# S28: a task that slept for 24 s ran twice

## How it showed

On two nodes with no fault, a task that slept once for 24 or 24.8 s was stopped and ran again. At 69e2c57b it ran once. Both stop a sleep of 28 s.

## Cause

[S21](S21-late-restart-of-a-hung-task.md) removed the delay that load added to the stop, and also the 4 s that an idle machine had always added.

## Fix

The first 3.5 s of a stall are not reported (`MARGIN` in `crates/node/src/workers/stalls.rs`). So no stall of under 24 s is stopped, as before, and the count still follows the clock.

## Tests

`a_stall_is_confirmed_soon_after_its_limit_though_every_check_is_late` now requires at least 24 s. Its upper limit grew by the margin.

## Cost

A task that hangs is stopped after 24 to 28 s, where S21 had made it 21 to 24. `audit_jobs.py` allows 30.

## Review

The fix was only read, and nothing was found. The time to a stop under load was not measured again. The test's upper limit followed `MARGIN`, whatever that was, and is now a number. See [the audit](../audit.md#later-changes-to-tests).
