# H71: under eventlet a driver showed no output and no warnings

## How it showed

After `monkey_patch(thread=False)`, which the error of [H37](H37-green-threads.md) recommends, the thread that shows them died with an
`AttributeError`.

## Cause

eventlet removes `select.poll`.

## Fix

Without it, that thread takes it from a fresh copy of the `select` module (`_output.py`).

## Tests

`eventlet_has_removed_poll` in `tests/test_drivers.py`.

## Cost

None.

## Review

The first fix fell back on `select.select`, which eventlet replaces too. With the real eventlet and output sent to a file, the thread still
failed. It now uses the real `poll`, and the test removes both functions.
