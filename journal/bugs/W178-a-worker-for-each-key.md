# W178: each new key of a module's dict needs a new worker (open)

## How it showed

Tasks ran `STATS["calls"] += 1`, and the driver noted a timing in `STATS` under a new key before each call. Ten calls used ten workers. Before [W109](W109-logs-that-tasks-depend-on.md) they used one.
The answers are right.

## Cause

The keys of a dict that tasks add to are sent, since a task may need any of them.

## Fix

The one attempt was undone (see below). Without the keys, `COUNTS[key] += 1` raises `KeyError` in a sound program. Keep the driver's notes in a dict of their own.

## Tests

`key_that_no_task_uses` in `tests/test_one_process.py` is expected to fail.

## Cost

None.

## Review of an attempt, which was undone

It sent only the keys that the tasks' code can name, which with `STATS["calls"] += 1` is one. But the driver does not see all that code. A task imported a module that the driver had not,
which counted under another key that the driver had added. That had been right, and raised `KeyError`. An error in a sound program is worse than a slow start, and with `COUNTS[key] += 1` the bug stayed anyway.
