# W256: workers ignore a patch that has the function's own name (partly open)

## How it showed

Under `mock.patch("rates.rate", autospec=True, return_value=0.25)`, tasks and an Executor's calls run the module's real function, with no error. It was found in the review of [W247](W247-mocks-in-a-pool.md).
The same happened after `rates.rate = shocked(rates.rate)`, if that decorator uses `functools.wraps`. A method or a class under `autospec` gave an error.

A module that had run `from rates import rate` under a patch, which then ended, had the real function in tasks. In a pool the patch never ended.

## Cause

A function that can be found under its own name is pickled as that name. So the change arrived as `rates.rate = rates.rate`. A mock with a spec could not be pickled, since it claims another class.

## Fix

A module's record notes the functions that its import made. Among the changes, another function in such a place travels by value, also under `functools.cache` (`_patches.py`). It calls the worker's own original,
and if a module defines it, it has that module's globals. A mock is pickled by its real class.

If a module's variables travel ([W82](W82-imports-after-a-change.md)), so does a function or a class that its import took from a changed variable.

## Still open

- A wrapper that cannot be pickled, as with a lock or an open file. It goes by name as before. To raise would refuse a wrapper that only keeps a log, and such programs are right.
  To give the worker's copy a new lock is left to try.
- In a pool, a module that was imported under a patch of a class, which has ended. It was wrong before too. The class is put back by its name, which by then stands for the patch. No fix has been tried.

By its design the fix leaves out class methods, names with two underscores in a row, and a wrapper around an object that is no function.

## Tests

"mocks with autospec", "wrappers that take a function's name", "wrappers inside and around a cache" and "an import under a patch that has ended" in `tests/test_risk_programs.py` fail without the fix. The cases `W256` there are expected to fail.

## Cost

A weak reference to each function of the job's modules. A wrapper that only times or logs now runs in workers too, with a copy of the script's globals that it mentions.
By reasoning, each change to those costs a worker, as with any wrapper, and a mock with `autospec` that has recorded an argument which cannot be pickled raises in tasks.
