# L11: SIGTERM to all of a node's processes used a retry

## How it showed

A shutdown or a batch system signals every process. The node drained, but a task with no retries failed with `WorkerCrashedError`.

## Cause

The workers and the fork server died of the signal, and the node took that for their tasks' doing.

## Fix

They survive it, as they do Ctrl-C, so the drain finishes their tasks and keeps what they own. The node ends them afterwards. A
process that a task forks gets the default action back, so `terminate()` still works on it.

A task's own subprocess still dies of such a signal, so its worker dies too: see [W151](W151-subprocesses-in-a-shutdown.md). So does a fork server
in the moment before it has started.

## Tests

`sigterm_to_every_process` in `tests/bugs`, and `a_worker_survives_sigterm` in `tests/test_workers.py`.

## Cost

A plain `kill` no longer ends a worker. `kill -9` does.

## Review

Tasks in asyncio, a thread pool, Polars or a `get` finished in one run. Three signals in a row stopped the node, and used no retry. A
task with a subprocess or a process pool failed for good or returned a wrong value, and one that had used asyncio's
`add_signal_handler` used a retry: [W151](W151-subprocesses-in-a-shutdown.md).
