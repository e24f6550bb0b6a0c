# W4b: `shutdown` does not wait for the threads that calls have left (open)

## How it showed

A call starts a thread that writes a file, and the file is not there yet after `with Executor()`.

## Cause

The worker waits for its threads as it exits, but nothing answers `EndGroup`, so the caller cannot wait for the worker.

## Fix

None was built. It needs an answer to `EndGroup` from each node, and a rule for silent nodes. Making each call wait for its threads would hang one that keeps a
thread pool. Join the thread in the call.

## Tests

`shutdown_waits_for_the_threads` in `tests/bugs` is expected to fail.

## Cost

None.
