# W244: workers miss the settings in an object that is made on first use and has a lock (open)

## How it showed

A module makes its context on first use, as in `Context.instance()` or `get_engine()`, and the driver sets the valuation date or a volatility in it. The object also has a lock, a connection or a random generator.
Tasks make a new one with the defaults, with no error. With a lock or a connection so do an Executor's calls, where `ProcessPoolExecutor` is right.
The same happens if the driver makes it with `init(date)`, and the module falls back on a default while it is `None`. An object that the import makes is right.

## Cause

A value that cannot be sent, in place of `None`, is taken for a connection that the worker will make itself. Its other attributes stay behind with it.
[W5g](W5g-changes-that-are-not-seen.md#still-open) notes this for pools, but the README did not.

## Fix

None has been tried. An error in its place would refuse every module that connects on first use, which is right today. Make the object at import, or keep the settings apart from the lock.

## Tests

The three `W244` cases in `tests/test_risk_programs.py` are expected to fail.

## Cost

None.
