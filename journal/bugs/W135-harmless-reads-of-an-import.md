# W135: a library's import raises though what it read made no difference (open)

## How it showed

A module has `assert config.RATE > 0`, and the driver changes the rate after importing it. In a task, a library imports the module from a string, beside a thread.
That raises `RuntimeError`. So it does without a thread, for `len(data.PRICES)` of a large array that the driver changed both before and after the import.

## Cause

The fix of [W101](W101-modules-named-by-chance.md) cannot put the earlier value back there. It knows that the import read the variable, but not what it made of it.

## Fix

None was built. The error was kept, since without it `from config import RATE` silently gives another rate than in the driver.

## Tests

`what_travels_is_gone[W135]` in `tests/test_sent_state.py` is expected to fail.
