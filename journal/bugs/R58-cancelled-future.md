# R58: `concurrent.futures.wait` hung on a cancelled `handle.future()`

Found by a tester, in the review of e9aff426.

## How it showed

A program waited for the first future, cancelled the rest, and waited for all. That never returned.

## Cause

`wait` and `as_completed` count a cancelled future as done only after `set_running_or_notify_cancel`, which nobody called.

## Fix

The callback that lets go of a cancelled future's handle calls it.

## Tests

`test_wait_returns_once_a_future_of_a_handle_has_been_cancelled` in `tests/bugs/test_client.py`.

## Review

Read, and nothing was found.
