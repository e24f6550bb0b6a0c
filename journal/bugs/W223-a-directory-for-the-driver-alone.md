# W223: tasks follow a move that the script meant for itself (partly open)

## How it showed

A review of [W169](W169-surroundings-of-the-driver.md) ran two programs that were right before tasks followed their caller's directory.

- The script called a cached function that reads `rate`, and moved to a folder with another `rate`. Its task had that second value, with no error.
- The script submitted a call inside a temporary directory, and removed that while the task ran. The task's `os.path.abspath` raised `FileNotFoundError`.

## Cause

A worker fills its own copy of a cache, and does so in the caller's present directory. And it is in that directory itself, as a subprocess would be.

## Fix

At each `os.chdir`, the driver notes which entries the cached functions of the script and of its modules have (`_moves.py`). A worker still runs the function, since it may be a set-up.
But for such an entry it does so in the directory in which the driver did, and then returns. That ends once either has cleared the cache, or the entry may have been evicted.
If the file is no longer there, the function runs again in the present directory. Children and an Executor's calls do the same.

In a worker that has followed its caller, `os.getcwd` still gives that directory's path once it has been removed. Native code and subprocesses are told that it is gone.

## What is left

The entry is filled in the present directory, as before, in these cases:

- The old directory has been removed, or the node lacks it. Only the driver's value could help, and a cached set-up must not get that.
- The cache is in a class, a closure, a library or a preloaded module, or is written by hand. Or it has over 1,000 entries, or arguments other than numbers, strings, paths and tuples.
- The function calls itself, or its own code may write a file. The first version wrapped these too, and a recursion 400 deep overflowed the stack. A writer could empty the driver's file.
- The task has other threads, which would move too. Or the driver moved without `os.chdir`, or a parent filled the cache.

A fix is left to try for caches in classes, and for a parent's. W169's fix stays. Without it, every task that reads a relative path after a move reads the old folder's file, which is far more common.

## Tests

In `tests/test_drivers_surroundings.py`: the cases with "cache" in their names, and "a directory that is removed under a task". The `W223` cases there are expected to fail.

## Cost

By reasoning: each `os.chdir` of the driver looks through the globals of the job's modules. If a cache has gained entries by then, functions are pickled again.
Tasks get new workers when the set of such functions changes. `os.chdir` is a Python function once tenure is imported, and so is `os.getcwd` in a worker that has moved.
