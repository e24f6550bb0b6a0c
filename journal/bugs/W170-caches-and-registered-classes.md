# W170: workers miss what is inside a cached function or an abstract class's registry (open)

## How it showed

Each of these gave another answer than one process, with no error:

- `settings()` is under `functools.cache`, and the script changes the object that it returns. Tasks and an Executor's calls get a fresh one.
- The script rewrites a file and calls `load.cache_clear()`. A worker that has already loaded the file keeps the old contents.
- The script calls `register` on an abstract class of a module or a library. In a worker `isinstance` is false.

## Cause

Python keeps those entries in native code, and offers no way to list a cache. A worker starts with an empty one, and nothing watches the caller's.

## Fix

None has been tried. Keep such an object in a global, give the cached function an argument that changes with the file, and inherit from the abstract class.

## Tests

The three `W170` cases in `tests/test_one_process.py` are expected to fail.

## Cost

None.
