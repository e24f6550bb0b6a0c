# R90: a paused driver holds up a drain for other jobs

Found by a tester of the operator's tools, at e9aff426.

## How it showed

One job's paused driver keeps a drain from handing over other jobs' results, which are then computed again.

## Cause

Files and lines are those of e9aff426.

- [procedures 11](../finds/procedures.md#11-one-jobs-paused-driver-keeps-a-drain-from-handing-over-other-jobs-results): crates/core/src/store/handover.rs:74 takes the first unoffered copies, owner by owner. Stuck offers are withdrawn, and the same ones are offered again.

## Fix

Each owner has an equal share of the window of offers, so one that does not answer holds up only its own results.

## Tests

They are in `test_procedures.py`, and were expected failures. `pytest tests/bugs -k "other_jobs_are_paused"` runs those and their controls.
