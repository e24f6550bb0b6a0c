# W178: each new key of a module's dict needs a new worker (open)

## How it showed

Tasks ran `STATS["calls"] += 1`, and the driver noted a timing in `STATS` under a new key before each call. Ten calls used ten workers. Before [W109](W109-logs-that-tasks-depend-on.md) they used one.
The answers are right.

## Cause

The keys of a dict that tasks add to are sent, since a task may need any of them.

## Fix

None has been tried. Without the keys, `COUNTS[key] += 1` raises `KeyError` in a sound program. Keep the driver's notes in a dict of their own.

## Tests

`key_that_no_task_uses` in `tests/test_one_process.py` is expected to fail.

## Cost

None.
