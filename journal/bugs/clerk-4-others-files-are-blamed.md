# clerk-4: a task fails for files that it has not written

## How it showed

A tester of the operator's tools found it. A submitted script's task on another machine uses `tempfile` with a relative `dir`, and removes its file. It raises `UnsentDataError` for another file there: any that the node's folder has, or the scratch file of a task that is still running.

From reading, 1acf5991 did not have it. It came with the fix of steward-1 (45a185cf).

## Cause

`NamedTemporaryFile` raises the event `open` for its folder, which `_files_at` walks with no date. For a folder that the task has made or asked for, it takes every newer file for this task's, whoever wrote it. One job so failed for another job's file.

## Fix

A folder that is only named in the event `open` is no longer searched. The file that `tempfile` then makes in it is noted by itself, so one that is kept is still refused.

A task also claims what it makes from Python in the folders that it has asked for, until it ends (`_code/unsent/claims.py`). Other tasks' searches pass over those paths. A task has at most 1,000 claims.

**What is left.** A task may still be blamed for a file that another task's native code is writing directly in a folder that both have asked for.

## Tests

Run `pytest tests/operations/test_ordinary_submitted_scripts.py -k scratch_file`.
