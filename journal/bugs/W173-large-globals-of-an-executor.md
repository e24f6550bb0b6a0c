# W173: each call of an Executor pickles the globals that it can reach (open)

## How it showed

A function read one entry of a global list of 50,000 small dataclasses. Each `submit` took 294 ms of the caller's CPU, where `ProcessPoolExecutor` takes 0.4 ms.
With a frame of 200,000 Python strings it took 62 ms. A task's call took 26 ms and 59 ms, which is [W37's cost](W37-large-values-changed-in-place.md#cost). Each figure is the mean of 50 calls on a busy machine.

## Cause

A call sees what the caller has changed in the script ([W5](W5-globals-merged-by-name.md)). To find that out, it takes a checksum of each global's pickle. Unlike a task's call, it never warns.

## Fix

A table of 1,000 entries or more was compared part by part, as for a task, and pickled only if that found a change. A call then took 45 ms. That was undone (see Review).
Keep the table in a module, or give `map` a `chunksize`.

## Tests

`does_not_pickle_its_globals_for_each_call` in `tests/test_script_classes.py` is expected to fail.

## Cost

None.

## Review

With that shortcut, a call had the old numbers after `ROWS[0]["rate"] = 5`, where `ROWS` is a list of a NumPy array's records. The comparison takes a record for a constant.
A stale table is worse than a slow call, so the shortcut is gone. The test is `record_in_a_large_list` in `tests/test_script_pickles.py`.
