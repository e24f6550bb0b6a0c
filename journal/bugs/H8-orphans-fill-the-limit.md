# H8: a dead parent's children deadlock a nested job

## How it showed

A parent task was lost with no verdict. The job then ran nothing for five minutes, or for ever with no head.

## Cause

Its children stayed blocked, filled the limit on workers, and outranked the parent's next attempt.

## Fix

The rule in H1's file. The next attempt starts after a pause of 0.25 s, since the orphans lengthen it only at their own
depth. It is then the newest blocked task, so its descendants start at once, however deep the orphans are.

## Tests

`nested_job_finishes` in `tests/bugs`, with both outages. `recursion_finishes_beside_a_deeper_one` in
`tests/test_waiting.py` stands for blocked grandchildren. None was replaced.

## Cost

See H1. The orphans keep their processes until the verdict, so the job runs less widely meanwhile.

## Second review

The fix held in the random programs that [H1](H1-nested-tasks-beside-a-long-one.md#second-review) describes. They had no lost
verdict, so for that case only the tests above stand.
