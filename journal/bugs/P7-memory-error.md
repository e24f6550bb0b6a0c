# P7: a task's MemoryError was not one at get

## How it showed

`except MemoryError` around `get` missed it, because it arrived as a bare `TaskError`.

## Cause

`MemoryError.__new__` refuses the class that derives from both, whose first base is `TaskError`.

## Fix

That class is made with `BaseException.__new__` (`_task_errors.py`).

## Tests

`test_tasks_memory_error_is_a_memory_error`.

## Cost

None.

## Review

NumPy's, Arrow's and a program's own memory errors kept their class through a child, a dependent, `await` and the three pools. So did
every built-in subclass of `Exception` at `get`. One with `OSError` as its first base did not:
[L41](L41-memory-error-as-a-second-base.md).
