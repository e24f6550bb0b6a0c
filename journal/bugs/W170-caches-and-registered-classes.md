# W170: workers miss what is inside a cached function or an abstract class's registry (partly open)

## How it showed

Each of these gave another answer than one process, with no error:

- `settings()` is under `functools.cache`, and the script changes the object that it returns. Tasks and an Executor's calls get a fresh one.
- The script rewrites a file and calls `load.cache_clear()`. A worker that has already loaded the file keeps the old contents.
- The script calls `register` on an abstract class of a module or a library. In a worker `isinstance` is false.

## Cause

Python keeps those entries in native code, and offers no way to list a cache. A worker starts with an empty one, and nothing watches the caller's.

## Fix

- The driver notes each `register` that the program calls outside an import. A task's or a pool's worker repeats it once it has both classes, and imports nothing for it (`_registrations.py`).
- A cached function that tasks can reach gets a `cache_clear` that counts. Workers clear their copies before the next call (`_caches.py`).
- A plain value that the script assigns in the result of one of its own cached functions without parameters travels with that function. The worker assigns it when a task
  first calls the function. Sending the cached object was rejected, since the function may be a set-up, or return a connection or a generator.

## What is left

- A change to a cached object by a method, in a function other than `main`, or with a value that is not plain. Any change, if the function is a module's.
- A parent's `register` and `cache_clear`, and a `cache_clear` that was looked up before the first call.

## Tests

In `tests/test_one_process.py`: "the script clears" and "the script registers", two of each, and "the script changes the object". In `tests/test_pools.py`, "registrations with abstract classes".
The `W170` cases in the first file are expected to fail.

## Cost

By reasoning: after each clearing or registration, every function is pickled and loaded again. A worker looks through its objects once for each clearing.
A registration between two importable classes needs new workers. `ABCMeta.register` is wrapped in every process that imports tenure.

## Review

Assignments used to travel for a module's cached function too, and every worker called it for their sake, though no task did. After `log().verbose = True` each worker opened the
driver's log again, and emptied it. That part was undone, and its test is now the case `W170-module`. For the script's own function, a task that cleared the cache got the assigned value again,
and the function had lost its name. Both are mended. Registrations by a decorator held. 200 calls with a clearing before each took 1.6 s, against 0.6 s, on a loaded machine.

## Outcome

Tried for a module's cached function, as the review describes, and no other attempt was made. Nothing was tried for a parent's `register` and `cache_clear`.
