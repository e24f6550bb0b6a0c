# W55: a script's `lru_cache`, `singledispatch` and `cached_property` could not be sent

## How it showed

The call raised. It works with `ProcessPoolExecutor`.

## Cause

The first is pickled by a name that no worker has. The others contain weak references and a lock.

## Fix

The worker applies the decorator again (`_wrappers.py`). In a pool's own worker the function is made once, so its cache lasts from call to call. It starts empty.

## Tests

"the decorators of functools work" in `tests/test_pools.py`.

## Cost

None.

## Review

Run in tasks, children and all three pools with recursive, stacked, local and typed caches, cached methods and properties, and
`singledispatch` on unions, abstract classes and methods. None differed from one process. Tasks missed a later registration:
[W153](W153-type-registered-in-the-script.md). As the empty cache implies, a worker neither has the caller's stale entries nor hears of
its `cache_clear()`.
