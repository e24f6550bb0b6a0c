# W150: a stopped attempt's subprocess had its effects beside the next attempt's

## How it showed

With no fault, a task ran `timeout 100 sh -c 'sleep 32; echo row >> out'` through a shell. It was taken to hang and started again, and
the file had the row twice. So it did with `start_new_session=True`.

## Cause

Stopping an attempt kills its worker's process group. Those subprocesses had left that group.

## Fix

A worker whose running task has started such a subprocess never counts as stalled (`crates/node/src/workers/stalls.rs`). Killing the subprocess was rejected,
since it may be a server that an earlier task started for others.

## Tests

`detached` in `a_long_task_runs_once_however_little_it_does`, in `tests/test_repeats.py`.

## Cost

A task that really hangs is waited for, unless it has a `timeout`, if such a subprocess began during it or in the second before.

## What is left

By reading: a daemon that has also lost its parent is not seen.

## Review

The first fix counted every detached subprocess. So once any task had left an idle helper, a later task that hung on that worker was
waited for without end. Now only those that are no older than the task count. Test: `left_a_detached_helper`.

A second reviewer only read that mend, and found nothing new. A detached server that an earlier task started, and that is working for the stopped attempt, goes on beside the next one, like any other server.
