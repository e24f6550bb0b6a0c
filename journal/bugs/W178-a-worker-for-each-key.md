# W178: each new key of a module's dict needs a new worker (partly open)

## How it showed

Tasks ran `STATS["calls"] += 1`, and the driver noted a timing in `STATS` under a new key before each call. Ten calls used ten workers. Before [W109](W109-logs-that-tasks-depend-on.md) they used one.
The answers are right.

## Cause

The keys of a dict that tasks add to are sent, since a task may need any of them.

## Fix

Only the keys that the tasks' code can name travel. With `STATS["calls"] += 1` that is one, so the driver's other keys cost nothing.

With `COUNTS[key] += 1` any key may be needed, and all still travel. Only the task's run shows which it uses, and without the key it raises `KeyError` in a sound program, which is worse than a slow start.
The same now goes for a list that tasks index with a variable ([W109](W109-logs-that-tasks-depend-on.md)). Keep the driver's notes in a dict of their own.

## Tests

`key_that_no_task_uses` in `tests/test_one_process.py`. Its case with a variable is expected to fail.

## Cost

None.
