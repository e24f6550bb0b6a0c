# R18: an interrupted worker served on with a half-filled table (open)

[A later rule](../disrupted-attempts.md) has replaced the fixes on this page, and says what is left.

It is fixed, but for [a few cases and a leak](#what-is-left).

Found by a tester, in the review of e9aff426.

## How it showed

A task filled a table on first use. Its parent's node was killed, so it was interrupted as an orphan, on a sound node.
That worker's later tasks returned 22 for 100, with no error. One joblib call that raised did the same to the next `Parallel`.

## Cause

The runtime raised `KeyboardInterrupt` at any point of the user's code, and then trusted the process with more tasks. Only imports were protected.

The same mistake was in every error that the runtime raises for a fault. A `get` that failed with `OwnerLostError` or `WorkerCrashedError`,
or a `put` with no room, left the same half table. That task failed or ran again, and the next one gave a wrong number.

## Fix

One flag for the process (`crates/python/src/disruption.rs`). An interrupt sets it, and so does each error of the runtime's own, also one that has escaped from a child.
So does any exception of a child whose worker has the flag, since it may be that fault in the child's own words (`in_its_own_words`).
Otherwise a child's own exception does not, and nor does a time limit that the task has set and catches, since one process would have met those too.

A worker with that flag claims no more assignments, and answers each with `Decline`. The worker decides, because only it knows in time:
the next tasks may be in its line already. Its node takes that line back, and retires the worker.

- It exits only when its tasks' threads, processes, futures and pools have ended.
- Its node [inherits its table](../inherited-tables.md), so the results that it owns stay readable.
- If it has pickled a handle, or one of its results has been pickled anywhere, it may have the only reference behind that name. It then stays until it holds nothing.

## What is left

After a final error, such as the confirmed loss of an owner, a worker that cannot exit yet serves on until it can, and a pool's own serves on for good. Its later tasks may find half a table.
The program has been given that error, which is not so for an interrupt or an error that passes.

The first version declined there too, and failed `five_hundred_tasks_that_give_up_do_not_need_five_hundred_processes` with 524 workers at once.
Each of that case's tasks leaves a thread and then meets the same error. Killing those workers would end threads that are promised their run.
Making new workers wait for them would hang a job whose threads never end.

`test_a_final_error_leaves_no_half_filled_table_beside_a_thread` shows it. The rest are in `tests/bugs/test_retired_workers.py`:

- A fault can still reach a task as an exception that counts as the program's own: a `get(timeout=)` that a paused node makes expire.
  If the task catches it, or raises another in its place, half a table stays (`reads_timeout_ends` in `tests/bugs/test_timeouts_that_escape.py`). To retire the worker would start a new one for each task that polls with a timeout, and a task that asks for one must expect it.
- A worker that has declined stays until its job ends if it has a thread that never ends, or holds a result that has been pickled. So each cancel in such a job leaves a process
  (`each_leave_a_process`). That is a regression, which is kept because a wrong number is worse. Ending such a worker would end a daemon thread's work, or free a value behind a name.

## Tests

- `tests/bugs/test_attempts.py`: `test_a_killed_node_does_not_change_what_tasks_on_other_nodes_return` and `test_a_failed_joblib_run_does_not_change_what_the_next_one_returns`.
- `tests/test_disruptions.py` has a cancel and five errors, the errors that keep the worker, a name, and 30 cancels in a row.
- The simulator's workers decline too, and its oracle holds their tables to every promise.

`test_a_running_task_is_interrupted_and_its_worker_lives` required the worker to be alive afterwards. It is now
`test_a_running_task_is_interrupted_and_its_worker_is_retired_but_not_killed`, which keeps the other checks. It also requires that the worker lives while
an earlier task's thread does, runs no other task, exits afterwards, and leaves its results readable.

`test_a_worker_that_restarted_for_its_variables_is_like_any_other` had the interrupted worker read a large value afterwards. That worker now reads it first,
and must then catch the interrupt.

## Review

Somebody who did not write it attacked the first version, and found four regressions. Three are mended:

- An `Executor(1)` lost its worker, with rows in a file's buffer, for a final error that its calls had caught or never seen.
- A cancel ended the pool, the futures and the subprocesses of an earlier task.
- It freed a cached value whose handle the driver had pickled.

The fourth is the leak above. Such workers no longer make a node retire the workers of pools.
987 rounds of chains, cancels and workers' handles, with nodes killed and paused, gave no wrong value.

The reviewer found the new test in `test_cancel.py` as strict as the old. That in `test_runtime_env.py` would have missed a worker that died of its interrupt,
so it now reads a result of that worker's afterwards, as the reviewer proposed.

A second review attacked the mends. 11,000 cancels among 37,000 checked results, with restarts of the head, gave no wrong value and left no worker. Its cases are in `tests/bugs/test_stopping.py`.

- Mended: a cancel still killed what an earlier task had started with `sh -c "job &"` (`background_job`). A worker now waits for its whole process group, since that is what its node kills.
  That takes a scan of `/proc`, and a cancelled task's own leftover processes keep its worker too.
- Mended later: `multiprocessing`'s resource tracker and fork server counted as work, though they only wait for the worker to exit. So once a task had used a `spawn` or `forkserver` pool,
  each cancel left a worker, and a final error left half a table (`process_pool`).

## Cost

Each such interrupt or error costs the start of a worker, with its imports and whatever its tasks had cached. A job whose tasks each catch one pays that for every task.
A worker with a thread that never ends stays until its job ends, and does no work. Workers send their node one new request.

## A case that depends on a race

`leaves_no_half_filled_table_beside_a_thread` passed once in about 130 runs. It shows the bug only if its second task gets the same worker, so its mark now allows a pass. Its body is unchanged.

A review could not repeat that pass: in about 2,500 rounds on a busy machine, the second task always got the same worker. By reading, it gets another only if the first is
suspended, as after a pause, or is still being asked for its line. So the race is possible, but nobody has shown that it caused the pass.

## Outcome

Fixed, for a `GetTimeoutError` that ends its task. That now counts as a final error (`pack` in `_task_errors.py`), so the worker is retired, and so is that of a parent which reads the error. Each costs the start of a worker.
`makes_time_out` and `reads_timeout_ends[as_it_is]` fail without it. One that the task catches or wraps still keeps the worker. No new fix was tried for that, or for the rest of [what is left](#what-is-left).

## Review of the outcome

Jobs of 20 tasks that time out, or that catch a child's timeout, were compared with the build before. No result was lost: a retired worker's `put`, its child that had not begun, and a child whose handle it had dropped all came through.
Pools and workers with a daemon thread kept their process. Each job took 7 to 11 s in place of 1 to 2 s, on a very busy machine, since it started 20 workers in place of one.

One regression is left. A worker that holds a result that was pickled cannot exit, so each such task leaves a process until the job ends: 20, where there had been one
(`a_timeout_ends_do_not_each` in `tests/bugs/test_review_of_leftovers.py`). It is the leak [above](#what-is-left), with a new trigger. Such a worker could serve on after a final error, as one with a thread does. That was not tried.
