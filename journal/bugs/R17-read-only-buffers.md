# R17: a value that needs a writable buffer can never be loaded (open)

Found by a tester, in the review of e9aff426.

## How it showed

A fitted ARIMA model is stored, and can never be loaded from read-only buffers. A sparse product's `sum` raises too.

## Cause

Files and lines are those of e9aff426.

- [values 5](../finds/values.md#5-a-value-that-needs-a-writable-buffer-while-it-is-unpickled-is-stored-and-can-never-be-read): crates/python/src/value/decode.rs:41 gives `pickle.loads` read-only buffers for every array, however small or deep.
- [values 6](../finds/values.md#6-calls-that-change-no-value-raise-on-fetched-or-passed-objects) has the cases and their causes.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 6 cases of R17 in `tests/bugs/open.txt`, from `test_values.py`. `pytest --runxfail tests/bugs -k "asks_for_a_writable_buffer or changes_no_value_works"` runs those and their controls.
