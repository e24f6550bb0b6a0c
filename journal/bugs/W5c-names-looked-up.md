# W5c: globals that a call looked up by name were missing

## How it showed

`globals().get("SHOCK", 0)` and `getattr(sys.modules[__name__], "SHOCK", 0)` gave 0 in an Executor, and `Product.__subclasses__()` was empty.

## Cause

Only the globals that code mentions were sent.

## Fix

A function that uses `globals`, `eval`, `exec`, `__subclasses__` or the script's module brings every global of the script that can be pickled. The worker's `__main__` falls back on them.

## Tests

"a call looks up globals that it does not mention" in `tests/test_pools.py`.

## Cost

Reasoned: each call of such a function pickles all the script's globals.
