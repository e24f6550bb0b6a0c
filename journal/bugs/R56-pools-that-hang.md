# R56: joblib hangs after a timeout in native code, and `shutdown` waits with no head

Found by a tester, in the review of e9aff426.

## How it showed

joblib hangs after a timeout in native code. `Executor.shutdown` waits while there is no head.

## Cause

Files and lines are those of e9aff426.

- [connectors 5](../finds/connectors.md#5-joblib-calls-that-timed-out-in-native-code-keep-the-clusters-cpus): _joblib.py:78 cancels with a `KeyboardInterrupt` only. loky kills its workers. An error in a sibling and Ctrl-C take the same path (not run).
- [connectors 9](../finds/connectors.md#9-smaller) has the cases and their causes.

## Fix

joblib's aborted calls are interrupted as before, and their workers are killed 5 s later if they still run. `shutdown` stops waiting for a node when a read would give up on it:
after 8 s of silence, unless a head vouches for it.

Testing this showed an older fault. A program that exited right after `tenure.shutdown()`, with an Executor's call pending, was aborted in 54 of 150 runs on Python 3.13, since the
executor's threads were still running. The exit now waits for them, and 60 of 60 runs ended well.

## Tests

`timed_out_in_native_code` and `killed_node_while_there_is_no_head` in `tests/bugs/test_connectors.py`, and `no_thread_of_an_executor_is_left` in `tests/test_executor_calls.py`.

## Cost

With no head, `shutdown` may return before the threads of a node that is only paused have ended.
