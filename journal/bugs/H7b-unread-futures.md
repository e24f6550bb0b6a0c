# H7b: no warning for a failure behind an unread `future()`

## How it showed

A task failed, its future was dropped, and nothing was printed.

## Cause

Settling the future counts as reading the error.

## Fix

In a driver, the future prints the warning if it is dropped before `result` or `exception` was called, for the first 20 in a process. An Executor's futures stay silent, as the standard ones do.

## Tests

`warned_of_only_if_its_future_is_dropped_unread` in `tests/test_pools.py`.

## Cost

None.

## Review

An independent attack. It held for `wait`, `await`, callbacks, a read that timed out, and a future that lives until the exit. It was silent inside a task, which now warns too (same test).
It still warns if the failure was read through the handle and not through the future.
