# W223: tasks follow a move that the script meant for itself (open)

## How it showed

A review of [W169](W169-surroundings-of-the-driver.md) ran two programs that were right before tasks followed their caller's directory.

- The script called a cached function that reads `rate`, and moved to a folder with another `rate`. Its task had that second value, with no error.
- The script submitted a call inside a temporary directory, and removed that while the task ran. The task's `os.path.abspath` raised `FileNotFoundError`.

## Cause

A worker fills its own copy of a cache, and does so in the caller's present directory. And it is in that directory itself, as a subprocess would be.

## Fix

None. Two were built, reviewed and taken out.

**Fill a cache's entry in the directory in which the driver filled it.** A wrapper of `os.chdir` noted the entries of the `functools` caches at the top of the job's modules.
A worker replaced the maker of such caches, and went back to that directory for each entry. It left out functions whose own code writes or calls itself. `W223-cache` passed, but three right programs broke:

- A cached set-up began a file through a helper. The worker ran it in the old directory, and **emptied the driver's results**, with no error.
- Two cached functions that call each other, 400 deep, raised `RecursionError`.
- `os.chdir` as a class's attribute became a method, and raised `TypeError`.

**Let `os.getcwd` give the path of a directory that has been removed.** `W223-removed` passed. But if the script made the next scenario's folder at that path, the running task
read that scenario's file through `os.path.abspath`, with no error. It now fails. `os.getcwd` as a class's attribute broke too.

A worker must run the function, since it may be a set-up, and cannot know beforehand that it only reads. Left to try: run it in the present directory, and redirect only the files that it opens for reading.
That would miss native code.

W169's fix stays. Without it, every task that reads a relative path after a move reads the old folder's file, with no error. That needs no cache, and is far more common.

## Tests

The `W223` cases in `tests/test_drivers_surroundings.py` are expected to fail. "A cached set-up leaves the log" there is a guard, which fails with the first attempt.

## Cost

None.

## Review

A module's cached function has the same fault. No small narrowing was found: the driver does not know what a cached function has read, and a task that stays behind is W169 again.

A second review compared one process, the version before and both attempts. It found the programs above, and undid the attempts. To destroy results is worse than the bug.

## Outcome

Tried. Besides the two attempts above, the rule was deleted, so that tasks did not follow the driver. Both `W223` cases passed. But a task then read the old directory's file after a move, with no error
("a module that moves as it is imported" had 2 for 1). That needs no cache, so the rule stays.
