# W5e: a worker stops following an object once it has changed it too (open)

## How it showed

The caller sets `MODEL.rate` before each call, and one call caches a table in `MODEL`. The rates come back as 0, 1, 1, 1. The standard pool gives 0, 0, 0, 0, and one process 0, 1, 2, 3.

## Cause

Calls follow the caller's changes until their worker has made its own, and then the worker's object stands.

## Fix

None was built. Raising would fail programs in which both fill one cache, which the standard pool runs. Never following the caller would give stale values to programs that
work now. Pass what changes as an argument.

## Tests

`test_a_known_difference_from_the_standard_pool_is_gone[W5e]` in `tests/test_pools.py` is expected to fail.

## Cost

None.
