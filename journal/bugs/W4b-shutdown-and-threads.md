# W4b: `shutdown` did not wait for the threads that calls had left

## How it showed

A call starts a thread that writes a file, and the file is not there yet after `with Executor()`. If the script then ends, it is never written.

## Cause

The worker waits for its threads as it exits, but nothing answered `EndGroup`, so the caller could not wait for the worker.

## Fix

A call's result or exception names its node if the worker has threads or finalizers left. `shutdown` waits until each such node has no worker of the pool,
or is dead (`node/group_ends.rs`). Other pools wait for nothing. As with the standard pool, a thread that is lost with its worker is not reported.

## Tests

`shutdown_waits_for_the_threads` in `tests/bugs`, and two of `test_shutdown_` in `tests/test_pools.py`. `a_pools_worker_ends_with_it` there opened its thread's
gate only after `shutdown` had returned. It now opens it after `shutdown(wait=False)`, and checks the same.

## Cost

The protocol changes: `Request::AwaitGroup`, `Message::IsGroupGone` and `Message::GroupGone`. A thread that never ends now blocks `shutdown`, as it does the standard pool's.

## Review

It hung in three ways, mended in W93. The changed test was as strict as before, but in both forms its gate could open before the worker was dismissed. It now waits for that.
With a paused node it ended in 6 s, and it needs no head. If the head and the worker's node are both dead, it waits until a head is back.
