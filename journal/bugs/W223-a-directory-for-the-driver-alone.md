# W223: tasks follow a move that the script meant for itself (open)

## How it showed

A review of [W169](W169-surroundings-of-the-driver.md) ran two programs that were right before tasks followed their caller's directory.

- The script called a cached function that reads `rate`, and moved to a folder with another `rate`. Its task had that second value, with no error.
- The script submitted a call inside a temporary directory, and removed that while the task ran. The task's `os.path.abspath` raised `FileNotFoundError`.

## Cause

A worker fills its own copy of a cache, and does so in the caller's present directory. And it is in that directory itself, as a subprocess would be.

## Fix

None has been tried. W169's fix stays. Without it, every task that reads a relative path after a move reads the old folder's file, with no error. That needs no cache, and is far more common.

## Tests

The `W223` cases in `tests/test_drivers_surroundings.py` are expected to fail.

## Cost

None.

## Review

A module's cached function has the same fault. No small narrowing was found: the driver does not know what a cached function has read, and a task that stays behind is W169 again.
