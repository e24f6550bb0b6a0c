# clerk-3: a task fails for its log if it has made the log's folder

## How it showed

A tester of the operator's tools found it. A submitted script's task on another machine calls `os.makedirs("logs", exist_ok=True)`, and logs to a file there with `logging`. It raises `UnsentDataError`.

From reading, 1acf5991 did not have it. It came with the fix of steward-1 (45a185cf).

## Cause

`_on_write` notes the folder and not the log. `check_written` then walks the folder, and takes the log for a file of native code. A log that is opened with `open(name, "a")` is refused in any folder.

## Fix

A worker claims each file that `logging` opens, for as long as it lives (`_code/unsent/claims.py`). The search of a task's folder passes over claimed files, whichever worker of the machine has claimed them. A native file beside a log is still found.

**What is left.** A log that is opened with `open(name, "a")` is still refused, since nothing tells it from a file of results.

## Tests

Run `pytest tests/operations/test_ordinary_submitted_scripts.py -k keeps_a_log_on_another_machine`.
