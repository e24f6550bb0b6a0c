# R96: a function that a call returned was a copy

Found by a tester of the clients, at e9aff426.

## How it showed

A call returned one of the script's functions. It had the worker's globals, and so gave 100 for 200 after the script had changed a rate. It was also not the same key in a dict.

## Cause

Results sent the script's classes back by reference, but its functions by value.

## Fix

In the result of an Executor's call, a function of the script that the pool has sent comes back as a reference, unless it is a lambda or a local function.
Those are the ones that the standard pool cannot return, and they stay copies. So do all functions with joblib and Dask, whose own processes copy them too.

## Tests

- `test_a_function_that_a_call_returns_is_the_scripts_own` in `tests/bugs/test_calls_and_pools.py`.
- `test_named_functions_come_back_as_themselves_and_closures_as_copies` in `tests/test_executor_calls.py`.

## Cost

What a worker has set on such a function, or in its globals, no longer comes back with it. Nor does it with the standard pool.

## Review

Tried: functions that are redefined while calls are queued, also in a notebook, that a call defines, that `functools.wraps` has renamed, and that pass between Dask's tasks on an Executor. Nothing was found.
