# squeeze-11: one flood costs another job its lines

## How it showed

A tester of scarce memory, slow links and priorities found it. One job printed a flood, and another job on that node lost up to 29 of its log's 400 lines.

## Cause

All jobs shared the one queue of `LogKeeper::append`, and the bytes that it dropped were charged to whichever job appended next.

## Fix

Each job has its own 4 MiB of that queue, and its own count of dropped bytes.

## Tests

`test_a_jobs_log_has_every_line_beside_another_jobs_flood`.

## Cost

The queue can hold 4 MiB for each job that is flooding it.
