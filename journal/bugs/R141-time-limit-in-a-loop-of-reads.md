# R141: a time limit does not end a task that loops over finished results

A regression, and a very late end. Found by a tester, in the review of 2abdb65e.

## How it showed

With no fault, a task with `timeout=1` looped for ever over eight `put`s of 20 MB, which did not all fit in its node's store. It was still
running after 25 s. With values of 8 kB it was killed after 1.8 s. The guide says that fetches do not count, but D9 leaves out only the wait for a CPU.

## Cause

Files and lines are those of 2abdb65e.

Since [R25](R25-time-limit-spent-on-a-rebuild.md) the clock stops whenever the task's reads are of finished results (`runner/time_limits.rs:40`), even
for an ordinary download from a sound node (`reads.rs:210`). Nothing bounds the total, so the limit is stretched by the share of its time that the task spends fetching.

## Fix

A wait for finished results is left out only once no bytes have arrived for it for a second, and then from the start of that second. So a download that moves counts,
however long it takes, and a lost, silent or stuck value does not. A task whose limit falls within such a second is not killed until the second is over, or bytes arrive.

## Tests

`test_a_time_limit_ends_an_endless_loop_over_finished_results`, in `tests/bugs/test_passing_faults.py`.

## Cost

A slow download uses up a time limit again, as it did before R25's fix. A kill may be a second late.

## Review

A node was killed, and a task with `timeout=6` read 24 of its results, each of which took 0.7 s to rebuild. It raised `TaskTimeoutError`, whether it read them at once or in turn,
since no wait lasted a second. That was a regression. The wait for a finished value that has no source is now left out however short it is.
The test is `many_short_rebuilds` in `tests/bugs/test_waits_and_drains.py`.
