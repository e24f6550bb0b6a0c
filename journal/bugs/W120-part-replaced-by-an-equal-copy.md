# W120: a part that was replaced by an equal copy was still shared in a task

[Patches](R41-routes-to-a-modules-setting.md#fix) have since mended the rest, and its tests pass. What follows describes the earlier state.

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

## Review

A reviewer ran two dozen programs, with locks, generators, loggers, sentinels, frames and reloads. One fault was mended. If an import made the copy, the worker's import made it too, and the
worker then replaced it again, so a later `from config import TABLE` had another object than `config`. An import's equal copy is now left to the worker, as before
("a copy that an import has made"). If the tasks do not import that module, they still have one object (`W120-import`).

**Still open:** that, and `config.NOW = config.OTHER` where the two are equal: the worker does not make them one object (`W120-other`).

One regression stays. The variable now travels whole, as one with any other change does. So a process id in it is the driver's (`W120-sibling`), a part that only another variable's
part shares becomes a copy, and it must fit the store ([W220](W220-large-tables-that-seem-changed.md)). Each of these takes the old bug's program and something rare besides.
The old bug took only a later change to the original, which is why a program makes a copy.

## Sending only the copy: built and undone

If the variable's contents were as its import had left them, only the replaced parts were sent, and the worker put them into its own variable. That put a process id beside the copy right.
A reviewer ran seven programs. In one, a shallow copy shared a list with another entry of the same variable. Sent apart, it had a list of its own, with no error, where the whole variable had kept them one.
Sharing parts is what a shallow copy does, so that seems no rarer than the process id, and the fix was undone. The test is "a shallow copy that shares a part with its neighbour".
Left to try: have the worker copy its own part.
