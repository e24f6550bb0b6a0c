# W241: tasks miss what a module's metaclass keeps

[Patches](R41-routes-to-a-modules-setting.md#fix) have since mended the rest, and its tests pass. What follows describes the earlier state.

## How it showed

`MarketData` is a singleton of the usual kind: its metaclass keeps the instances in a dict. The driver loads rates into `MarketData()`, and a task gets a new, empty one, with no error.
A registry of models that a metaclass keeps lacks the plugins that only the script imports. An Executor is right. So are singletons that use `__new__` or a shared `__dict__`.

## Cause

The search for what a task can reach (`_find_code` in `_reach.py`) goes from a class to its bases, but not to its metaclass.

## Fix

We added the metaclass to that search, which is one word, and both programs were right. So were singletons with a connection, a logger, a generator or a table of 600 MB.

We took it out again, because two programs that are right today were not:

- A singleton's `__init__` sets up a library, and the driver has made the instance. That instance then travels, so tasks skip the set-up, with no error ([W86](W86-effects-that-ran-once.md)).
- A singleton counts, both in the driver's loop and in tasks. Each call then needs a new worker.

Running a set-up once is one of the main uses of a singleton, so neither is far-fetched. A singleton of settings or market data is probably the more common one, so this is worth weighing again.

Keep the object in a global of the module.

## Tests

The case `W241` in `tests/test_risk_programs.py` is expected to fail.

## Cost

None.
