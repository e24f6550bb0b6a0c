# W120: a part that was replaced by an equal copy is still shared in a task (open)

## How it showed

A module has `BOOK = {"rows": LOG}`. The driver set `BOOK["rows"] = LOG.copy()`. A task added a row to `LOG`, and found it in `BOOK` too.
It was found while [W109](W109-logs-that-tasks-depend-on.md) was fixed, and is older than that fix.

## Cause

A variable's lists and dicts are compared by their contents, so `BOOK` has not changed and does not travel.

## Fix

None has been tried. Each import would have to record which parts its variables share. Make the copy in the task.

## Tests

`W120` in `tests/test_sent_state.py` is expected to fail.

## Cost

None.

## Review

A reviewer saw the test fail, and tried no fix either. The same happens to a variable: after `B = A` in the module and `module.B = list(module.A)` in the driver, they are one list in a task.
