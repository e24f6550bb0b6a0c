# L5: the runtime killed healthy workers, and dropped what they owned

## How it showed

A task returned handles that its worker owned. They were lost for good, with `OwnerLostError`, if the driver stalled for 22 s, if it
stalled for 12 s while the head came back with an empty disk, or if the node killed that worker, even an idle one, for memory.

## Cause

- A node inherited a worker's table only when it killed the worker to stop one task. It dropped the table when it killed for memory,
  for a handle that the worker was too late for, and for a verdict on the driver, although a silent driver may return.
- Members sent a new head their rosters without profiles. So it did not know that the silent member was a driver, and gave it no grace period.

## Fix

A node now inherits the table of every worker that it kills, unless the job is over or the node itself has been declared dead.

- **A silent driver** (`owner/suspension.rs`). The job's tables are suspended until it returns, for up to an hour, which is how long
  its other loans are kept. They start no task, and ignore the news that the driver is lost. The driver may really be dead, so promise 3
  must still hold: a pending task lets go of its handles, which are retained on disk or as recipes, and holds them again later. Another job
  that waits for such a task is told that the owner is lost, and may read again. A node of the same job that has yet to hear the verdict is not.
- **A freed handle** (`owner/disowning.rs`). Only the values and tasks that the worker made with that handle are lost. They could never be read right.
- **The head.** Members send the profiles of live drivers along with their rosters.
- Found on the way: a value that a silent driver had borrowed released the handles inside it before it asked their owners to retain
  them. Over 512 releases go at once, so they could overtake the request. The order is now the other way round.

The simulator's oracle now fails any kill that drops a table that others need, and any inherited table that is closed while its job may
go on. `LoansOfSilentDriver` now covers what suspended tables keep on disk, and `OwnerSeemedDead` another job's read of their pending tasks.

Not changed: a node that has been declared dead for its own silence still drops its workers' tables, as the contract says.

## Tests

- `tests/bugs/test_lost_work.py`: `stalls_for_22_seconds`, `comes_back_with_an_empty_disk`, `killing_it_for_memory`.
- The simulator's `silent_drivers::what_*`, `another_job_is_told_that_a_workers_task`, `inherited::a_put_outlasts_a_kill_for_memory` and
  `a_worker_that_is_too_late_for_a_handle`. Three new planted bugs show that they can fail.
- `the_grace_period_outlasts_a_restart_of_the_head` now also restarts it with an empty folder.
- Replaced: `test_finished_results_wait_on_disk_through_two_verdicts` required the worker's handle to be lost. It now requires the right
  value, with the same count of runs.

## Independent review

Somebody who did not write it found the replaced tests as strict, and played new scenes on real processes: tasks nested three deep through stalls of 23 to
25 s, two verdicts, a wiped head, and a borrowing job. Another job's task that read a suspended table's pending result failed for good, which the
fixes for L4 and T1 have mended. Two of the oracle's allowances were wider than they needed to be, and were narrowed.

## Cost

All reasoned, and none measured.

- A driver that dies in silence leaves its workers' kept values on disk for an hour, and their nodes do not finish draining meanwhile.
- After a return, what the sleeping tasks had borrowed stays retained for the rest of an hour. A worker's finished results are archived
  like replicas, so they are rebuilt if their disk was busy or wanted.
- The children of a task that is killed for memory now still run, as those of one that times out do.
- Protocol: a new message, `Suspended`, and drivers' profiles in `Hello`.
