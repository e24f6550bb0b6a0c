# R17: a value that needs a writable buffer can never be loaded

Found by a tester, in the review of e9aff426.

## How it showed

A fitted ARIMA model is stored, and can never be loaded from read-only buffers. A sparse product's `sum` raises too.

## Cause

Files and lines are those of e9aff426.

- [values 5](../finds/values.md#5-a-value-that-needs-a-writable-buffer-while-it-is-unpickled-is-stored-and-can-never-be-read): crates/python/src/value/decode.rs:41 gives `pickle.loads` read-only buffers for every array, however small or deep.
- [values 6](../finds/values.md#6-calls-that-change-no-value-raise-on-fetched-or-passed-objects) has the cases and their causes.

## Fix

A value that has an object of a library which is not known to cope with read-only arrays gets private memory (`_private_memory.py`). Its pickler writes a mark after the pickle, where the digest does not read.
From 1 MiB that memory is a copy-on-write mapping of the store, so the value is still read in place. A smaller value, or one from the disk, is copied.

Any other value is loaded from read-only buffers. If that raises `ValueError`, `TypeError` or `BufferError`, it is loaded once more, from private memory (`value/decode.rs`).

## Tests

The tester's cases are in `test_values.py`. `pytest tests/bugs -k "asks_for_a_writable_buffer or changes_no_value_works"` runs them and their controls.

The last two tests of `tests/test_value_fuzzer.py` show that a write reaches no other read, and that a large value stays in place. The cases for statsmodels are skipped unless it is installed.

## Cost

All arrays in such a value are writable, also those beside the library's object. A call's arguments count as one value, apart from its handles. Reading a sparse matrix of 80 MB took 0.3 ms instead of 0.2, and each reader takes its own page faults.
A value that is loaded twice runs the `__setstate__` of its first objects twice.

## Review

Tried, with xarray values of 80 bytes to 24 MB: writes by the driver and by tasks, values that outlive their handles while the store is reused, `shutdown`, and rebuilds of tasks that write to their inputs. No write reached another read.

Also found: an array that was read-only when it was pickled stays so in private memory, since the pickle says that. So a sparse matrix that a task built from its array arguments still raised in `sum`.

## Outcome

Fixed. Once a pickler has met such a library's class, it pickles a writable copy of each dense array that is a view of the store. `built_from_its_arguments` passes.
It costs one copy of those arrays in the sender's memory, while the value is stored.

## Review of the outcome

Tried: repeated, transposed, empty and datetime views beside a sparse matrix, and a rebuild of such a result after its node was killed (`matrix_over_its_tasks_arguments`). Nothing was found.
