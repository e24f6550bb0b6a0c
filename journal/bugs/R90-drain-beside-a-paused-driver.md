# R90: a paused driver holds up a drain for other jobs (open)

Found by a tester of the operator's tools, at e9aff426.

## How it showed

One job's paused driver keeps a drain from handing over other jobs' results, which are then computed again.

## Cause

Files and lines are those of e9aff426.

- [procedures 11](../finds/procedures.md#11-one-jobs-paused-driver-keeps-a-drain-from-handing-over-other-jobs-results): crates/core/src/store/handover.rs:74 takes the first unoffered copies, owner by owner. Stuck offers are withdrawn, and the same ones are offered again.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The case of R90 in `tests/bugs/open.txt`, from `test_procedures.py`. `pytest --runxfail tests/bugs -k "other_jobs_are_paused"` runs those and their controls.
