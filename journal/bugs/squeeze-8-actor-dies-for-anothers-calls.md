# squeeze-8: an actor is killed for the calls that another job's task has submitted

## How it showed

A tester of scarce memory, slow links and priorities found it. A task submitted 45,000 children with arguments of 50 KB. The node's own process grew past 1.2 GB, and the node killed another job's actor of 100 MB.

## Cause

A node holds a worker's unfinished calls. Only a driver's `remote` ever waited, and that memory was charged to nobody.

## Fix

A worker's `remote` follows the driver's throttle, with 128 bytes of arguments counted as one call (`channel/pacing.rs`). So it waits at 128 MB, and lends its CPU meanwhile. The limit doubles while no call ends, so it cannot cause a deadlock. When memory runs low, those bytes count as the worker's (`node/backlogs.rs`).

## Tests

`test_an_actor_outlasts_another_jobs_task_that_submits_many_calls`.

## Cost

A worker asks its node one question for each 8 MB of arguments or 65,536 calls. One that submits over the limit, and whose calls cannot end yet, waits 2 s, then 4 s at twice the limit, and so on.
