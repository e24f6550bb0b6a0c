# W244: workers miss the settings in an object that is made on first use and has a lock (open)

## How it showed

A module makes its context on first use, as in `Context.instance()` or `get_engine()`, and the driver sets the valuation date or a volatility in it. The object also has a lock, a connection or a random generator.
Tasks make a new one with the defaults, with no error. With a lock or a connection so do an Executor's calls, where `ProcessPoolExecutor` is right.
The same happens if the driver makes it with `init(date)`, and the module falls back on a default while it is `None`. An object that the import makes is right.

## Cause

A value that cannot be sent, in place of `None`, is taken for a connection that the worker will make itself. Its other attributes stay behind with it.
[W5g](W5g-changes-that-are-not-seen.md#still-open) notes this for pools, but the README did not.

## Fix

We sent such an object to tasks with new locks, if locks were its only parts that cannot be sent and the script had set something in it. Two programs that were wrong became right.

We took it out again, because three of six programs that are right today were not. In each, the script sets an attribute that tasks do not read, as one sets a verbosity:

- The object's `__init__` sets up a library. Tasks skipped that, with no error ([W86](W86-effects-that-ran-once.md)).
- It keeps the id of its process. Tasks had the driver's, with no error.
- It has a cache that both the driver's loop and tasks fill. Calls needed new workers ([W88](W88-a-worker-for-each-call.md)).

It also did nothing for connections, generators or an Executor. A worker would have to make its own object and then repeat only the script's assignments, but nothing records the object as it was made.

An error in its place would refuse every module that connects on first use, which is right today. Make the object at import, or keep the settings apart from the lock.

## Tests

The three `W244` cases in `tests/test_risk_programs.py` are expected to fail.

## Cost

None.

## With patches

[Patches](R41-routes-to-a-modules-setting.md#fix) have narrowed it. An object with a lock now reaches tasks, with a new lock. One with a connection or a generator is still made afresh, since a client that a driver has merely used looks the same.

## With patches for pools

[Pools now get patches too](R41-patches-for-pools.md). An object with a lock reaches them. One with a connection is still made afresh.

## Outcome

Tried. The fix above was built and taken out, and patches have since mended the objects with a lock. No further attempt was made for a connection or a generator.
