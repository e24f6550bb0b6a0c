# W133: a pool takes the script's results for a setting (partly open)

## How it showed

The script appends results to `RUN.values`, and calls keep a cache in `RUN.curve`. They also read `.values` of something else, such as a frame.
A call raises `RuntimeError`, saying that both have changed `RUN`.

## Cause

The fix of [W107](W107-settings-beside-a-count.md) knows which names the calls read, but not of which object.

## Fix

Code that the calls do not reach no longer counts. And if a worker has only filled in parts that were missing or `None`, it drops those and takes the caller's object, keeping its counts
(`forget_caches`). It is then like a worker that has just started, so it need not know whether the change was harmless.

The call still raises if the worker has changed a part that had a value, or has made a flag, an iterator, a generator or something that cannot be pickled. To take those back could repeat draws or effects.

## Tests

`forgets_only_its_caches` in `tests/test_sent_state.py` has both programs that showed it. `what_travels_is_gone[W133]` there now has a generator, and is expected to fail.

## Cost

Such a cache is filled again after each change. Results that calls have stored under new keys of that object look like a cache, and are dropped too, where the call used to raise.

## Review

It is wider than first recorded. A verbosity or a best result so far, which the calls do read, raises too, though the cache does not depend on it.
So does a parameter of a library's model that the script and the calls each set through the library's method, if the calls read it by name.
