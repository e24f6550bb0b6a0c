# W151: a shutdown cut a task's subprocess short, and the task's result stood

## How it showed

SIGTERM went to all of a node's processes. A task that read a subprocess's output returned half of it, with no error. With `check=True`
or a process pool, the task failed for good.

## Cause

Since [L11](L11-sigterm-to-all.md) a worker survives that signal, and its subprocesses do not. Before, the worker died too and the task
ran again.

## Fix

A worker that gets SIGTERM in a task dies of it if it has, or has ever had, a child process (`_worker.py`). A draining node uses no
retry for a worker that dies of SIGTERM (`runner/lives.rs`). That also covers a task that has restored the signal's default, as
asyncio's `add_signal_handler` does when its loop closes.

## Tests

`a_shutdown_that_ends_a_tasks_subprocess` in `tests/test_draining.py`.

## Cost

Such a task starts again on another node, and its worker's handles are lost, even if its children had all ended well. It used to finish
during the drain.

## What is left

Both by reading. If the subprocess is signalled first, and the task returns before the worker's own signal comes, its result stands. If
the worker dies before its node has begun to drain, that uses a retry.
