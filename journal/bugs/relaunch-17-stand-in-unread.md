# relaunch-17: a function that mentions SQLite's `connect` is never resumed

Found by a tester of version 2 of saved runs. It is lost data (model-labelled). The release does not have it.

## How it showed

With `per_worker(sqlite3.connect, path)` in a variable, the name was computed again, for an object of the class `_Connect`. A `connect` that was imported by name before `init` is not affected.

## Cause

That is tenure's own stand-in, which `Digester._parts_of_tenures` leaves unread.

## Fix

The digest looks through tenure's stand-ins.

## Test

See `connection_for_each_worker` in `tests/resuming/test_sound_relaunches.py`.
