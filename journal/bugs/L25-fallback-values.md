# L25: a task that caught a passing error had its fallback accepted

## How it showed

Another job's driver was paused for 30 s. A task read its handle, caught `OwnerLostError` and returned 0, and that stood: a wrong number from a pause. The same
happened if a task caught the error of a rebuild that would have succeeded a moment later.

## Cause

An attempt was void only until the verdict. After that an exception was provisional ([L4](L4-passing-failures.md)), but a value was not.

## Fix

The node's answer to a `get` says whether its failure may pass. A worker notes those of the running task's own threads and futures (`worker/misses.rs`). If the task
then returns, it ends as if it had not caught the error, so it stalls, and its readers get that error with a note. If it has read those handles since, it just runs again.
The worker decides this, since only it can tell the task's threads from those that an earlier task left. The simulator's tasks never catch an error, so it does not cover this.

## Tests

In `tests/bugs/test_lost_work.py`: `does_not_count_after_its_verdict`, which now also has a future and a task that repeats its read, and `rebuilds_passing_error_does_not_count`.

## Cost

A dead driver cannot be told from a paused one, unless the head saw it go. So a task's fallback for such a driver never counts: the task runs again every 10 to 30 s, and
fails with that error after 5 minutes. `Reply::Got`, between a node and its processes, has one more field.
