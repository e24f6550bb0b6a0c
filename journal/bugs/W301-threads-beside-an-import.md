# W301: a task's threads move with an import (open)

## How it showed

In a review of [W169](W169-surroundings-of-the-driver.md). The script imported one of its own modules, and then moved. While a task imported that module, its other thread read a relative path in the old directory, with no error.
By reading, two threads that import such modules at once can leave the worker there, as was seen with installed packages.

Before W169's fix, the whole task was in the old directory.

## Cause

A module of the job's is imported in the directory of its import in the caller, and a directory belongs to the whole process.

## What was tried

Staying put beside threads, as installed packages do, would give the wrong file to a module that reads its settings as it is imported, which is common for a job's own.

## Tests

The case `W301` in `tests/test_drivers_surroundings.py` is expected to fail.

## Outcome

Tried. The importing thread got a directory of its own, with `unshare(CLONE_FS)`. `W301` and `W300-thread` passed. But that cannot be taken back: the task's other threads no longer followed its own later `os.chdir`,
with no error (`threads_follow_its_move` in `tests/test_import_guards.py`). It was undone.
