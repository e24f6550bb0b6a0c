# L30: a task's reader was shown the error of an earlier task's thread that called `wait`

## How it showed

As [K6](K6-read-of-another-tasks-thread.md), but the thread called `wait`, with or without a timeout.

## Cause

Only `get` and futures told the node that the read was a stray thread's.

## Fix

`wait` does too (`client.rs`).

## Tests

`wait_of_an_earlier_tasks_thread` in `tests/bugs/test_checked.py`.

## Cost

One more request to the node for each `wait` by such a thread.

## Review

An independent attack let the thread poll with `timeout=0`, and wait with `fetch_local=False`. The later task was right in both.
