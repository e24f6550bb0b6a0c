# tools-1, tools-20, tools-8 and tools-22: a node that stopped dropped its scripts

## How it showed

A tester of the operator's tools found these. Draining a job's nodes one at a time left nobody to launch it. A drain lost the script's files and last lines, a kill was forgotten, and a copy of the folder stayed behind.

## Cause

The agent killed its scripts and exited, and the node did not wait for it.

## Fix

A node that has drained waits up to 65 s for its agent. That ends each launch as after a signal, releases its lease, and has other nodes stand by. [Recorded outcomes](operator-2-an-outcome-was-inferred.md) keep the kill, and a job with no run is kept in the node's own folder. At first that took the script's files along when the node stopped, so those now go to a private temporary folder (`test_the_files_of_a_job_with_no_run_outlast_its_node`).

## Tests

See `tests/operations/test_submissions_under_maintenance.py`.
