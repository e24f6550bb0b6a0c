# H36: a lender that waited for one of many results could hang

## How it showed

A task that held the only licence waited for any of 301 results. The first 300 were an hour away, and the last needed the
licence. It never ran. The same went for polls, for `as_completed`, and for the last of 301 futures.

## Cause

Only what is hurried may borrow, and only the first 256 of a task's results or futures were ever hurried.

## Fix

Another 256 are hurried too, and every 2 s the next 256 (`HurriedPage` in `runner/running.rs`, `awaited` in `reads.rs`).

## Tests

`last_of_many` in `tests/test_waiting.py`, with four ways to wait. None was replaced.

## Cost

Up to twice as many `Hurry` messages for a task that is blocked on more than 256 results. Reasoned: the last of 10,000 may
wait 80 s for its loan.

## Review

Somebody else read the change, and found nothing. No new program was run.
