# W92: a cache that the script and the calls both fill raised `RuntimeError`

## How it showed

The script priced some trades itself between submissions, with the same memoized function. Workers that joined later raised. So did a call that used the script's name for a module's cache.

## Cause

W5e raised whenever both sides had changed an object, unless the worker had begun with its first version.

## Fix

The worker's object also stands if the worker has changed every part that the caller has: both have added to the dict or the list, or assigned the same entry.
A dict of integers, a `Counter` and a `defaultdict` each count as one part. That is the state of a worker that was forked later.
A module's object that calls have changed stands for the script's name too, if the worker's modules began with the caller's changes.

## Tests

"the script and the calls both fill a cache" and "the script's name for what earlier calls have filled" in `tests/test_pools.py`.

## Cost

Such a worker loads two versions of the object for each new one. Workers that joined at different times may hold different entries of the caller's.
A call still raises if both fill one array, or if the caller counts in an attribute that this worker has left alone.

## Review

An independent attack tried caches of frames, caches that are emptied or bounded, and one worker, with a node killed and without: see
[W107](W107-settings-beside-a-count.md).
