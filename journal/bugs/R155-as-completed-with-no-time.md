# R155: `as_completed` times out on results that are ready

Found by a tester, in the review of 2abdb65e.

## How it showed

`as_completed(handles, timeout=0)` now and then raises `GetTimeoutError` for thousands of results that `get` has already returned. `wait` and `get` with `timeout=0` never do.

No fault is needed. It breaks D32.

## Cause

Files and lines are those of 2abdb65e. The cause was read in the code.

Each handle's watch is posted to the node, and past the deadline `take` (`_completion.py:66`, `completions.rs`) waits a microsecond for answers that are still on their way.

## Fix

Before it raises, `as_completed` asks as a `wait` with `timeout=0` does, and goes on if any is ready.

## Tests

They are in `test_everyday_scripts.py`. `pytest tests/bugs -k "no_time_to_wait"` runs those and their controls.
