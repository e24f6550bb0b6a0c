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
