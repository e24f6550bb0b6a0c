# W131: workers use up the same draws (open)

## How it showed

The script seeds, and a module draws a buffer of numbers as it is imported. Tasks take one after another through a count in an object or a class.
Every worker has the same buffer and starts at its beginning, so tasks repeat each other's numbers. The same goes for a seed or a name that is drawn into an object or a container.

## Cause

The fix of [W105](W105-generators-and-variables-at-import.md) gives each worker's import the driver's draws, as a fork would. Before it, each drew its own.

## Fix

The forms that can be recognised draw afresh again, as W105's review says. This one looks like a table of scenarios beside a count of calls.
That fix was kept, since such a table is far more common, and without it tasks silently compute with other scenarios than the driver's.

## Tests

`what_travels_is_gone[W131]` in `tests/test_sent_state.py` is expected to fail.
