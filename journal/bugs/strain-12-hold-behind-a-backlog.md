# strain-12: a borrower's hold waits behind a backlog, and its value is freed

## How it showed

A tester of limits found it. A node passes a handle to an actor and dies, while the actor's node has a backlog to the handle's owner. The owner frees the value. The actor lives on, and its read raises `ObjectFreedError`, which blames a pickle.

## Cause

From reading: `Hold` is in the ordered stream, and the owner ends a dead lender's cover after a fixed `SLACK` of 10 s, however far behind the other streams are.

## Fix

While a `Hold` is unanswered, its sender names those results every 2 s in an urgent message, and the owner holds each for another slack (`node/late_answers.rs`). The owner does not list the sender then, since an earlier `Release` may be in the same backlog.

Only the oldest 4,096 holds for one node are named, so that these messages cannot fill a slow link. A hold behind more than that can still miss the slack.

## Test

`borrowed_value_outlasts_its_lender` in `tests/references/test_small_values_on_slow_links.py`.

## Cost

Such a result is freed up to 10 s later. A node with late holds sends up to about 50 KB every 2 s.
