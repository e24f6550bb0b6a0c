# P3b: a CPU that was kept for one job made another start a needless worker

The fix for [P3](P3-unfair-shares.md) caused it. It cost time and memory only.

## How it showed

`test_jobs_that_share_nodes_do_not_import_over_and_over` failed now and then. Its 12 jobs may import a slow library 60 times in all.
In 50 runs each, they did so 46.9 times on average at d808c23, and 50.4 times after P3's fix, once 62 times. Load made no difference.

## Cause

A freed CPU is kept for 10 ms from the jobs that have had more than its last user. That comparison left out the handicap of a job that needs a new
worker. So a job with an idle worker was passed over, and the next in line took the CPU and imported.

## Fix

`kept_from` in `runner/queue.rs` counts the handicap, as the order of the queue does. In 96 runs the mean is now 46.4, and the most is 55.

## Tests

`a_cpu_that_is_kept_does_not_go_to_a_job_that_would_have_to_import_first` in the queue's tests. The test that showed it is unchanged.

## Cost

Reasoned: a job that needs a new worker may wait longer for a CPU, usually by 10 ms. Each task that the other job ends renews its hold, so with three or more
jobs the wait can last until that job has had the handicap: 0.2 s of CPU time, and four times the import's.

## Review

Somebody else read the change, and found that cost. They found no starvation and no missed wake-up. Of the two assertions that took the new argument, one is the
same and one is stricter. No new program was run.
