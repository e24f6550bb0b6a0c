# W249: tasks still have a key that was deleted from a dict with a lock

[Patches](R41-routes-to-a-modules-setting.md#fix) have since mended the rest, and its tests pass. What follows describes the earlier state.

## How it showed

A module's dict has a lock among its values. The driver deletes another key, and a task still finds it, with no error. An Executor is right, and so is a dict that is beside a lock in an object.

## Cause

Such a dict is sent entry by entry (`_Entries` in `_changes.py`), and a worker only assigns those. It cannot tell a deleted entry from one that was left to it.

## Fix

One was built and undone (fa34d370): the worker deleted the keys that the caller lacked. Keep the lock outside the dict.

## Tests

The case `W249` in `tests/test_risk_programs.py` is expected to fail.

## Cost

None.

## Review

The worker also deleted a key that its own import had made, such as `f"worker-{os.getpid()}"`, and a task gave 0 for 10. That is right without the fix, so it was undone. A fix must know which keys the caller's import had made.
"members, factories and keys of each process" in `tests/test_risk_programs.py` now guards against that.
