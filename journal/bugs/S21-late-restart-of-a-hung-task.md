# S21: a hung task was started again after up to 34 s

## How it showed

`acceptance/audit_jobs.py` allows 30 s. On a loaded machine, most hung tasks were started again after 25 to 28 s, and four after 31 to 34 s.

## Cause

A task must have done nothing for 20 s ([W1](W1-racing-backups.md)). The node added 5 to 7 s to that, and more under load:

- The first reading came 1 to 3 s into the task, and left out its subprocesses. So the count began only at the second.
- Each check counted as 2 s, however late it was. One that came while the last was still reading was skipped, and counted as nothing.
- The kill waited 2 s for the check after the report.

The records of those four runs were not kept, so a wait for a free CPU may have had a part too.

## Fix

All is in `crates/node/src/workers/stalls.rs`. The first reading includes the subprocesses, unless the worker is plainly computing. The count follows the clock, from the end of the
first reading to the start of the last. A gap counts for at most 4 s, since it may be a pause of the whole machine. One check comes just as the 20 s end, and the next half a second later.

Any CPU time in any thread or subprocess is still progress, and the limit is still 20 s.

## Tests

`a_stall_is_confirmed_soon_after_its_limit_though_every_check_is_late` reads a real process, on a clock that the test sets. The two tests beside it show that one byte of progress
ends a stall, and that a pause is none.

`audit_jobs.py --theme sickness --seed 2702108` then ran twice, on 5 cores of a heavily loaded machine, with no finding. The slowest of its eight restarts came after 24.2 s.

## Cost

A node reads the table of processes every 2 s while a long task is waiting for something, where it did so only if the task had been still for 2 s. That was not measured.

The restarted task still needs a CPU on another node, and waits if all are running long tasks.

## Review

This fix stopped tasks that slept for 21 to 25 s, which used to run once. That is [S28](S28-sleep-of-24-seconds.md), whose fix adds 3.5 s to the times above.
The rule for a subprocess in another process group was read, and still starts the count again.
