# L41: an exception lost its class if `MemoryError` was its second base

## How it showed

A task raised a class that derives from `OSError` and `MemoryError`. It arrived as a bare `TaskError`.

## Cause

[P7](P7-memory-error.md) makes every `MemoryError` with `BaseException.__new__`, which refuses a class that has the fields of
`OSError`.

## Fix

The class's own `__new__` is used then (`_task_errors.py`).

## Tests

`second_base_is_memory_error` in `tests/test_errors.py`.

## Cost

None.

## Review

It held with `MemoryError` before or after `ImportError`, and beside `ValueError` and `KeyError`. A class whose bases are
`(MemoryError, OSError)`, in that order, still arrives as a bare `TaskError`, as it did before. Python refuses that class's own `__new__`.
That has since been mended: `memory_error_before_os_error` in `tests/bugs/test_leftover_cases.py` passes.
