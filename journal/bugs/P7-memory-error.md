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
