# operator-4, operator-11 and operator-30: a deposed head went on recording

## How it showed

A tester of the operator's commands found this. A record of a success became `lost`, an ended job was shown as running, and heads wrote to etcd twice a second.

## Cause

The ledger outlived the term. Its thread saved stale jobs, and called its own head, which took that for a stranded caller.

## Fix

A term's end drops every job that this head has not seen end. A standby fetches no logs and prunes nothing. A woken head may not know yet that it is deposed, so each save first reads the record, and keeps an outcome that is there. That costs a read for each save. A pause between that read and the write is not covered.

## Tests

See `test_a_jobs_record_stays_as_it_ended_after_a_takeover`, `test_a_head_that_leads_again_does_not_show_an_ended_job_as_running` and `test_heads_do_not_write_to_etcd_while_nobody_joins_or_dies`.
