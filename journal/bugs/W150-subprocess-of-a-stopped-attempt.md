# W150: a stopped attempt's subprocess had its effects beside the next attempt's

## How it showed

With no fault, a task ran `timeout 100 sh -c 'sleep 32; echo row >> out'` through a shell. It was taken to hang and started again, and
the file had the row twice. So it did with `start_new_session=True`.

## Cause

Stopping an attempt kills its worker's process group. Those subprocesses had left that group.

## Fix

A worker with such a subprocess never counts as stalled (`crates/node/src/workers/stalls.rs`). Killing the subprocess was rejected,
since it may be a server that an earlier task started for others.

## Tests

`detached` in `a_long_task_runs_once_however_little_it_does`, in `tests/test_repeats.py`.

## Cost

A task that really hangs on such a worker is waited for, unless it has a `timeout`.

## What is left

By reading: a daemon that has also lost its parent is not seen.
