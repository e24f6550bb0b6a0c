# W120: a part that was replaced by an equal copy was still shared in a task

## How it showed

A module has `BOOK = {"rows": LOG}`. The driver set `BOOK["rows"] = LOG.copy()`. A task added a row to `LOG`, and found it in `BOOK` too.
It was found while [W109](W109-logs-that-tasks-depend-on.md) was fixed, and is older than that fix.

## Cause

A variable's lists and dicts are compared by their contents, so `BOOK` has not changed and does not travel.

## Fix

At the end of each import, the caller notes the objects that are in more than one place among that module's variables and those of the modules that it imports (`_parts.py`).
A variable travels if such a place has another object now, and the worker takes it even if it equals its own.
This looks three levels deep, under strings and integers, in containers of up to 1,000 entries.

## Tests

"a part that is replaced by an equal copy" in `test_a_task_agrees_with_one_process_about`, and the six cases before it. One has a base curve that is copied before the driver
shifts the original. That gave a wrong number though the task changed nothing.

## Cost

Each import of a module of the job's looks at up to 10,000 parts of its variables, which takes 50 ms for that many small dicts.
