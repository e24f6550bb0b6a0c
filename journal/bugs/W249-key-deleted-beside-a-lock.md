# W249: tasks still have a key that was deleted from a dict with a lock (open)

## How it showed

A module's dict has a lock among its values. The driver deletes another key, and a task still finds it, with no error. An Executor is right, and so is a dict that is beside a lock in an object.

## Cause

Such a dict is sent entry by entry (`_Entries` in `_changes.py`), and a worker only assigns those. It cannot tell a deleted entry from one that was left to it.

## Fix

None has been tried. Keep the lock outside the dict.

## Tests

The case `W249` in `tests/test_risk_programs.py` is expected to fail.

## Cost

None.
