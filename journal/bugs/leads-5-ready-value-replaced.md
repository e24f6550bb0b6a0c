# leads-5 (known-33): a value that `wait` called ready is replaced

Found by a tester who reproduced the known bugs.

## How it showed

The driver waited for a random task, and read its checksum from the task's file. After a node's death, `get` gave other bytes with no error.

## Cause

A rebuild was compared only if somebody had asked for the value itself.

## Fix

An answer to `wait` fixes the value too, so the read raises `NondeterministicTaskError`. The right bytes cannot be had, since the task does not repeat. Such a task needs `keep=True`, or `verify=False` if any value will do.

## Test

`ready_value_is_not_replaced` in `tests/rebuilds/test_ready_results.py`. Before the fix it failed in one run and passed in another, on a busy machine. The cause of that pass was not found.
