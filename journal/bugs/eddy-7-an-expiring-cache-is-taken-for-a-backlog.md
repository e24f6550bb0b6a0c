# eddy-7: an expiring cache is taken for a thread's backlog

## How it showed

A tester of workers' ends found it. An import starts a thread that polls with `time.sleep` and drops a cache's old entries, and only the driver stops it. If an entry expires while a worker ends, a sound job fails at its end.

The error says that the thread has not ended within 15 s. It is a regression of the fix of old-2: 1ee611c8 gave only a warning.

## Cause

`await_left` takes any table that has shrunk and is not empty for a backlog.

## Fix

That part of the fix of [old-2](old-2-an-imports-thread-is-not-awaited.md) is undone. A cache or a window that drops old entries shrinks just as a backlog does, and may write a log as it does so. A false error at the end of a sound job is worse than the warning that old-2 gives.

## Test

`a_cache_that_shrinks_is_no_backlog`, in `tests/attempts/test_an_imports_thread_that_expires_entries.py`.

## Cost

old-2 is as it was before that fix.
