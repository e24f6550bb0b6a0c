# R141: a time limit does not end a task that loops over finished results (open)

A regression, and a very late end. Found by a tester, in the review of 2abdb65e. The cause was read in the code, and no fix has been tried.

## How it showed

With no fault, a task with `timeout=1` looped for ever over eight `put`s of 20 MB, which did not all fit in its node's store. It was still
running after 25 s. With values of 8 kB it was killed after 1.8 s. The guide says that fetches do not count, but D9 leaves out only the wait for a CPU.

## Cause

Since [R25](R25-time-limit-spent-on-a-rebuild.md) the clock stops whenever the task's reads are of finished results (`runner/time_limits.rs:40`), even
for an ordinary download from a sound node (`reads.rs:210`). Nothing bounds the total, so the limit is stretched by the share of its time that the task spends fetching.

## Proposed fix

Stop the clock only for a value that is lost, being rebuilt or out of reach, or only once a single read has waited for longer than a hiccup.

## Tests

`test_a_time_limit_ends_an_endless_loop_over_finished_results`, in `tests/bugs/test_passing_faults.py`.
