# W133: a pool takes the script's results for a setting (open)

## How it showed

The script appends results to `RUN.values`, and calls keep a cache in `RUN.curve`. They also read `.values` of something else, such as a frame.
A call raises `RuntimeError`, saying that both have changed `RUN`.

## Cause

The fix of [W107](W107-settings-beside-a-count.md) knows which names the calls read, but not of which object.

## Fix

Code that the calls do not reach no longer counts. Nothing was built for a name that they do read. The error was kept, since without it a real setting gives wrong numbers.

## Tests

`what_travels_is_gone[W133]` and `[W133-harmless]` in `tests/test_sent_state.py` are expected to fail.

## Review

It is wider than first recorded. A verbosity or a best result so far, which the calls do read, raises too, though the cache does not depend on it.
So does a parameter of a library's model that the script and the calls each set through the library's method, if the calls read it by name.

A fix was built, and undone in review. A worker that had only filled in parts that were missing or `None` dropped them, and took the caller's object.
But results that calls store under new keys look just like a cache. Six calls stored one each, the script changed a rate, and later calls collected them:
`ProcessPoolExecutor` gave all six, and the pool gave none, with no error. The error is the lesser bug. `does_not_drop_its_results` guards against that.
