# H14: a nested call of a large function blocked draining

## How it showed

After a task had called a function of over 256 KiB, `tenure drain` never ended, and the function's memory stayed in use.

## Cause

Such a function is a value in the store, which its template holds. The worker's cached parent function kept that template,
so the worker owned a result until the job ended.

## Fix

A worker drops such a template when the task ends (`_remote.py`). The calls in flight hold the value themselves.

## Tests

`test_a_node_drains_after_its_tasks_have_called_a_function_with_a_large_global`.

## Cost

By reasoning: each parent task hashes the pickle again, and stores it again if it has been freed since.
