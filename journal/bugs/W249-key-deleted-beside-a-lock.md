# W249: tasks still have a key that was deleted from a dict with a lock (partly open)

## How it showed

A module's dict has a lock among its values. The driver deletes another key, and a task still finds it, with no error. An Executor is right, and so is a dict that is beside a lock in an object.

## Cause

Such a dict is sent entry by entry (`_Entries` in `_changes.py`), and a worker only assigns those. It cannot tell a deleted entry from one that was left to it.

## Fix

The caller also sends the keys whose values it leaves to the worker. The worker deletes its other keys (`_deleted_keys`), but not those of its own locks and connections, nor its process id.

## Still open

Nothing is deleted if the caller has added a lock or a connection that the worker lacks. The deleted key may be what tells the worker to make it, as in `STORE["connection"] = connect(STORE.pop("path"))`.

## Tests

"keys that are deleted beside locks and connections" in `tests/test_risk_programs.py`. `W249` there is expected to fail.

## Cost

None that was measured.
