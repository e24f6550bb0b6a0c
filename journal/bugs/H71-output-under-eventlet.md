# H71: under eventlet a driver showed no output and no warnings

## How it showed

After `monkey_patch(thread=False)`, which the error of [H37](H37-green-threads.md) recommends, the thread that shows them died with an
`AttributeError`.

## Cause

eventlet removes `select.poll`.

## Fix

Without it, that thread uses `select.select` (`_output.py`).

## Tests

`eventlet_has_removed_poll` in `tests/test_drivers.py`.

## Cost

None.
