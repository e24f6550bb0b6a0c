# H37: under gevent's `patch_all`, `init` hung

## How it showed

`init` never returned. A task that had called `patch_all` hung on its first future. With `thread=False`, an Executor logged
`LoopExit` over and over.

## Cause

Tenure's threads wait in native code. As green threads, they never gave way to the others. And gevent replaces
`queue.SimpleQueue` even with `thread=False`, with one that cannot wait for another thread.

## Fix

If gevent or eventlet has replaced threads, `init`, a future and an Executor raise a `RuntimeError` that says to pass
`thread=False`. The Executor uses the interpreter's own queue. With `patch_all(thread=False)`, tasks, futures and an Executor
were seen to work with the real gevent. eventlet was not tried.

## Tests

`threads_gevent_has_replaced` in `tests/test_drivers.py`, with a stand-in for gevent. None was replaced.

## Cost

A driver that replaces its threads after `init` could use futures before, though each stopped all its green threads while it
was pending. It now gets the error.

## Review

Run with the real gevent and eventlet, patched before `init`, after it and in a task, with and without `thread=False`. Tasks, futures,
`await`, `as_completed` and the three pools each worked or raised, and none hung. Patching threads after `init` prints a harmless
`KeyError` at exit. Under eventlet the driver showed no output: [H71](H71-output-under-eventlet.md).
