# W1: a backup attempt corrupted a long task's file

## How it showed

With no fault, a task that was far longer than its siblings left 15,600 rows of 20,000, after `get` had succeeded. Dask's
`to_csv` doubled or dropped rows. A child with `backup=False` ran twice if its parent was backed up.

## Cause

Every task could get a backup attempt, which reopened the file and was killed half-way when the first returned. Two more
mechanisms ran a task twice with no fault, whatever its options: a hedge, when a download was slow for a second, and the
abandoning of all attempts on a node that was shunned for that.

## Fix

`backup` has three values. `True` races as before. The default and `False` never race, are not abandoned on a node that is only
shunned, and are hedged only if the source is silent or has crawled for 20 s. Recalls take only attempts that have not begun.

Racing was also what rescued a task that hangs, so the default now stops such an attempt, and starts the next once it is dead.

- **Progress** is any CPU time at all, by the kernel's count, in any thread of the worker or of its subprocesses
  (`crates/node/src/workers/stalls.rs`). A share of a CPU would not do: a task that writes a row each second uses next to none.
- **A hang** is no progress for 20 s and for three times the function's longest run, outside `get` and `wait`, with no pending
  task of its own and no `timeout` (`runner/hangs.rs`, `owner/hangs.rs`). There must be another sound node.
- One long `sleep` cannot be told from a hung mount, so such a task may be stopped once, with a warning. Its limit is then 10
  minutes, and then 5 hours. `backup=False` prevents it, also for the task's parent.

A task that has submitted tasks gets no backup, and a backup that comes to submit one is killed before it does. So only one
attempt ever submits. The simulator does not count that last request as heard, as with any other of a worker that is being killed.

A straggler that is killed for being frozen now leaves its backup running. It used to stop it, and the task ran three times.

## Tests

`file_that_a_long_task_wrote` and `dask_writes_each_row` in `tests/bugs`; the first two of `tests/test_repeats.py`;
`a_child_runs_once_though_its_parent_may_have_a_backup`; and the simulator's `by_default_*` cases and the two after them. The
simulator's tasks have the new default, and half of those in its random plans have `backup=True`. `WorkerFrozen` covers a hang too.

These relied on racing without asking for it. They now ask, with their assertions unchanged: `work` and `lend` in
`tests/test_backups.py`; `what_a_slow_node_has_started` and `a_slow_node_is_given_little` in `tests/test_laggards.py`; and the
simulator's `backups.rs`, `laggards.rs`, `locality.rs` and `poison::nor_does_one_that_a_task_submits`. On the new default, the first
setting of that last case takes an innocent task for a poison one in 2 seeds of 600 (1 and 564), against none. That is L8.

## Cost

The default of `backup` has changed, and so has the protocol. A task that hangs is rescued after [24 to 28 s](S28-sleep-of-24-seconds.md) instead of 1 or 2, and
not at all if it spins, if another of its threads keeps waking, or if there is one node. `node_hangs_every_task` took 27.6 s.

`acceptance/laggards.py none cpu stutter link --shape SHAPE`, in seconds, with the extra runs in brackets. These are single runs, three at a
time, on a machine that was shared and heavily loaded, so differences under a second mean nothing. "Before" is d808c23.

| One node of five | chains, before | default | `--backup` | stencil, before | default | `--backup` |
|---|---|---|---|---|---|---|
| Well | 5.05 (0) | 5.03 (0) | 4.98 (0) | 5.17 (0) | 5.15 (0) | 5.22 (0) |
| CPU 10 times slower | 6.61 (1) | 6.26 (0) | 6.55 (1) | 6.37 (2) | 6.87 (0) | 6.55 (4) |
| Stops and starts | 6.22 (1) | 6.15 (0) | 6.68 (2) | 6.40 (3) | 6.39 (0) | 6.54 (3) |
| Link of 1 MB/s | 6.26 (83) | **19.0** (0) | 6.48 (78) | 6.40 (12) | **10.71** (0) | 6.46 (8) |

A slower CPU costs more, since what it has begun is waited for: in the simulator, a job of 3 s beside a node that was 300 times slower took 16 s.

## Review

Run on two nodes, in 19 ways, with tasks of 32 to 40 s whose siblings took 10 ms. A task ran once while it waited by `await`, a future,
`as_completed` or a thread's `get`, for a child, a grandchild or the driver's handle. So it did beside process pools, an Executor and a
subprocess that woke each second. An Executor's and joblib's calls were not stopped in a long sleep, and Dask's were, as any task is.

A subprocess in another process group outlived the stop: [W150](W150-subprocess-of-a-stopped-attempt.md). `backup=False` protects only
the parent, as the guide says. So a finished grandchild with it ran a second time when its grandparent slept and was stopped.
`backup=True` was not attacked.
