# R111: `Executor(1)` applies a call twice if it runs again in the same worker

Found by a tester, in the review of fb957a63.

## How it showed

A node pauses for 1.5 s during a call of an `Executor(1)`, and one of the two attempts then raises or loses its node. The call runs again on globals that it has changed already: totals of 20 and 120, for 10 and 110.

The error stays in all later calls. The answers are right if both attempts return. This is not R51, since the state can be pickled and the worker is an old one.

## Cause

Files and lines are those of fb957a63.

Spoiled outputs make the task run once more (`owner/repeats.rs:135`). `_Tracker.resume` (`_checkpoints.py:107`) restores nothing if the last checkpoint is this worker's own, or if there is none, although the worker has run an attempt since.

## Fix

Calls are numbered ([R51](R51-pool-of-one-that-moves.md)). A worker that is given a call a second time exits, and a new one goes on from the last checkpoint.
At first it did so only if the earlier attempt had returned. Now it also does if that has raised, unless the executor has `retry_exceptions`.

## Tests

`counts_a_call_once` in `tests/bugs/test_client_programs.py`, and `may_be_retried_uses_one_retry` in `test_pool_moves.py`.

## Cost

The exit uses one retry. With `retry_exceptions`, a call that runs again sees what its failed attempt has changed, as it would in a loop.
