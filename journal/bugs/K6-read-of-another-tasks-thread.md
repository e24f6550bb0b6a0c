# K6: a task's reader is shown the provisional error of an earlier task's thread

## How it showed

`check.py --theme absences --seed 27014`. A driver's task needed nothing of any other job, and returned. Its `get` raised `OwnerLostError` for another
driver's result, and the task ran again. A thread that an earlier task had left in the same worker had read that result meanwhile. That breaks U1 and C30.

## Cause

`doubt`, in `runner/doubts.rs`, counts every read that begins while a task runs as that task's. The attempt is void, which is safe, since the thread may
be working for it. But it is also shelved, and its readers are shown the error, although on another worker the task would simply succeed.

## Fix

A worker tells its node when a thread that an earlier task started is about to read (`StrayRead`). The node also knows of the watches that an earlier
task has left open. In either case the attempt is void but not shelved. It runs again at once, on a worker that is not in doubt.

## Tests

`read_of_an_earlier_tasks_thread` in `tests/bugs/test_checked.py`. The case of a watch has no test.

## Cost

One more request to the node for each read by such a thread, and a new variant of `Request`. A task that really needs the silent owner's value, and reads it
through a pool of threads that an earlier task made, runs again on each such worker that it meets before its own readers get the provisional error.

## Review

An independent attack tried stray threads that use futures, `loads` and child tasks, and a pool of threads that is used again. Those held,
but `wait` did not: see [L30](L30-wait-of-another-tasks-thread.md).
