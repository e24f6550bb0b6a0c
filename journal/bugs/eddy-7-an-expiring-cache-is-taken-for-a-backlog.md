# eddy-7: an expiring cache is taken for a thread's backlog

## How it showed

A tester of workers' ends found it. An import starts a thread that polls with `time.sleep` and drops a cache's old entries, and only the driver stops it. If an entry expires while a worker ends, a sound job fails at its end.

The error says that the thread has not ended within 15 s. It is a regression of the fix of old-2: 1ee611c8 gave only a warning.

## Cause

`await_left` takes any table that has shrunk and is not empty for a backlog.

## Fix

None yet.

## Test

`a_cache_that_shrinks_is_no_backlog`, which is expected to fail. Its control passes.
