# leads-17 (known-65): a killed job came back after its head had restarted

## How it showed

A tester of known leads found this. A driver that was cut off during the kill ran a new task afterwards.

## Cause

Only the head's memory had the kill.

## Fix

Every member is told of a kill, keeps the last 64, and reports them to a new head. A head also takes a kill from the history. With no history, a kill is still forgotten if the head and every node restart while the driver is away.

## Tests

See `test_a_killed_job_stays_killed_though_its_driver_was_cut_off`.
