# tools-3, tools-9, tools-10, tools-12, tools-18, tools-21 and known-13: a job's end was misread or not kept

## How it showed

A tester of the operator's tools found these. A killed driver closed its run. A crash with `shutdown` among the exit handlers was a success. A killed job, a live one, and one that ended with no head were all `lost`. Jobs evicted each other's lines, and one closed record hid all others.

## Cause

`finish_run` did not look for a kill, and an exit handler sees no exception. The head took any job that it did not know for lost, and no driver knew whether its last report had arrived.

## Fix

`finish_run` raises after a kill, and the exit status decides once Python is exiting. A saved running job is lost only once its driver is known to have ended, or after 10 minutes. A driver has the head confirm its last report, or else leaves it with three nodes. That costs `shutdown` one more call, and up to 4 s if nobody answers. The rest follows from [the choice of a job](operator-7-a-name-led-to-the-wrong-job.md) and [confirmed logs](operator-5-logs-were-fetched-too-late.md).

## Tests

See `tests/operations/test_records_of_endings.py` and `test_a_job_that_ends_while_there_is_no_head_leaves_its_outcome`.
