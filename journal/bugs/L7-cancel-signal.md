# L7: `cancel` failed the worker's next task

## How it showed

Once Polars was imported, 37 of 16,890 tasks that nobody had cancelled failed with `KeyboardInterrupt`. And a task that was blocked
in a system call could no longer be interrupted.

## Cause

The node signalled with `SIGINT`. The worker's own handler checks which task is meant, but Polars installs another in front of it,
which raises in whichever query is running, and makes system calls restart.

## Fix

The signal is `SIGSTKFLT`, which the kernel never sends and libraries leave alone. Two neighbours were found by reading:

- A cancel that came between a task's claim and its beginning found no task to raise in, and was lost. The worker now looks for
  one as it begins.
- A forced cancel killed the worker even if the task had ended and the next had been claimed. It now leaves that worker alone.

## Tests

`cancel_does_not_fail_the_next_task` and `cancel_interrupts_a_blocked_task` in `tests/bugs`. The two neighbours have no test of their own.

## Cost

A library that watches `SIGINT` no longer ends a long native call early. The task is interrupted when that call returns, as with any
other library, or by `force=True`.

## Review

With Polars imported, `cancel` interrupted a socket, a pipe, a queue, asyncio, a subprocess, `get`, a loop of queries, and a task that
ignores `SIGINT`. Every other one of a stream of tasks of up to 2 ms was cancelled: none of the other 6,530 failed, nor any of 780 with
`force=True` and no retries.
