# R56: joblib hangs after a timeout in native code, and `shutdown` waits with no head (open)

Found by a tester, in the review of e9aff426.

## How it showed

joblib hangs after a timeout in native code. `Executor.shutdown` waits while there is no head.

## Cause

Files and lines are those of e9aff426.

- [connectors 5](../finds/connectors.md#5-joblib-calls-that-timed-out-in-native-code-keep-the-clusters-cpus): _joblib.py:78 cancels with a `KeyboardInterrupt` only. loky kills its workers. An error in a sibling and Ctrl-C take the same path (not run).
- [connectors 9](../finds/connectors.md#9-smaller) has the cases and their causes.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 2 cases of R56 in `tests/bugs/open.txt`, from `test_connectors.py`. `pytest --runxfail tests/bugs -k "timed_out_in_native_code or killed_node_while_there_is_no_head"` runs those and their controls.
