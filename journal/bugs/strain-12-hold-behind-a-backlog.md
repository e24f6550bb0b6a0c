# strain-12: a borrower's hold waits behind a backlog, and its value is freed

## How it showed

A tester of limits found it. A node passes a handle to an actor and dies, while the actor's node has a backlog to the handle's owner. The owner frees the value. The actor lives on, and its read raises `ObjectFreedError`, which blames a pickle.

## Cause

From reading: `Hold` is in the ordered stream, and the owner ends a dead lender's cover after a fixed `SLACK` of 10 s, however far behind the other streams are.

## Fix

None has been built yet.

## Test

`borrowed_value_outlasts_its_lender` in `tests/references/test_small_values_on_slow_links.py`.
