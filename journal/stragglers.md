# Stragglers get a confined backup by default

[The design](../docs/design/attempts.md#backup-attempts) says what was built. This page says why. [Backup attempts](backup-attempts.md) has the budget and the timing rules, which are unchanged.

## The problem

A backup was an ordinary attempt, and the loser of its race was killed, which could leave a file short. So backups were off by default, and one slow machine set a job's pace.
`backup=True` was also the one exemption from [leases](leases.md).

## What it gains

Seconds for `acceptance/laggards.py` on default options, with extra runs of 480 tasks in brackets. One node of five is slow, and without it the job takes 6.5 s.
Each is one run, on four cores of a busy machine. The tasks sleep.

| The slow node | Before | After | What made the difference |
|---|---|---|---|
| Tasks take 100 times as long | 120.2 (0) | 6.4 (2) | Backups, and evidence from running attempts |
| 30 times | 10.0 (0) | 6.6 (2) | The same |
| 10 times | 6.2 (0) | 7.1 (0) | Nothing ran twice. Two more tasks of a second each went to that node. |
| 3 times | Not measured | 7.4 (0) | Nothing, since such a task is not late. |
| A link of 1 MB/s, chains | 22.6 (24) | 6.4 (85) | Confined hedges |
| The same, a stencil | 14.1 (0) | 6.7 (10) | The same |
| Stopped nine tenths of the time | 6.3 (0) | 6.7 (0) | Nothing |

## The choices

Options without a figure were rejected by reasoning.

| Question | Option | Outcome |
|---|---|---|
| Which tasks race by default? | Any that is late by a second. | With no fault at all, a task that appends its rows to a file would sometimes append them twice. Of 25,000 tasks with a heavy tail, 113 ran twice under that rule. |
| | Those on a node that has finished several late ones. | A node that is 100 times slower takes 20 s to show that, and one that finishes nothing never does. |
| | **Also on a node with a very late task on each CPU, and at least two.** | Chosen. Two long tasks on a node of two CPUs can still be mistaken, and a very slow node of one CPU is still found late. |
| What if the backup wins? | Kill the first at once. | The backup may have skipped a file that the first is filling. |
| | Never kill it. | One that spins would keep its CPU for ever. |
| | **It has 25 s, or 30 times its function's longest run.** | Chosen. |
| What if the backup loses, or overruns its budget? | Let it finish. | Every long task that got a backup would run twice in full. |
| | **Kill it, and let it create no file.** | Chosen. The first attempt's errors then still count, since the backup cannot have caused them. |
| What is left of `backup=True`? | The same filter as any backup. | A hedged request to a slow server is its main use, and checkpoints are saved to S3 that way. |
| | **It races anywhere, and may open sockets.** | Chosen. |
| What if a hedge's task must write? | Run it as an ordinary rebuild. | It would rewrite a finished file although nothing has failed. |
| | **Call off the owner's hedges, until a download is stuck.** | Chosen. |

## What it costs

- A task with `backup=True` that starts a process or writes a file directly no longer has a working backup, and waits for the lease after a silence. A save of checkpoints can run confined, unless it must make a new folder.
- A beaten attempt that hangs keeps its CPU for 25 s, and delays the end of its job by about 10 s. It used to be killed at once.
- A beaten attempt that needs longer than that is still killed, and its file is then as a crash would leave it. That matters only to a task that skips a file because it is there.
- A backup needs a new worker. A task on default options that runs for a minute sends its submitter about eleven more messages.

## What failed

- A racing attempt that was recalled for a free CPU lost its leave to race, and the job took 73 s for a limit of 36 in the simulator. The leave now lasts for the run.

## Tests that were replaced

| Test | It pinned | Now |
|---|---|---|
| `test_a_backup_that_loses_its_race_may_leave_a_file_that_it_opened_short` | The file is empty. | `test_a_backup_cannot_leave_short_…`: a backup starts, and the file is whole. |
| Simulator: `it_does_not_wait_if_it_has_asked_for_backups` | A writer overlaps its first attempt within 2 s. | `so_does_one_that_has_asked_for_backups`: it waits 24 to 26 s like any writer. |
| Simulator: `by_default_nothing_runs_twice_for_a_slow_cpu_…` | No repeat on default options. | The same assertions with `backup=False`. Three new cases bound the default's time, and require its repeats to be confined. |
| The oracle | `OneAttemptAtATime` exempted `backup=True`. | It exempts no task. `LostRace` and a backup on the owner's node now cover default options too. |
| The planted bug of a loser that takes its results with it | The kill at the end of a race. | Also the later kill of the beaten attempt. |
| `test_a_repeat_that_polls_under_a_lock_…` | An expected failure. It waited until the second attempt had its lock, which under leases is only after the first has been killed, so it could never pass. | It waits until the second attempt is about to take the lock, and must pass within the same 40 s. |
