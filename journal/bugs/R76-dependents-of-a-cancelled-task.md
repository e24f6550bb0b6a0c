# R76: the dependents of a cancelled task hung while it stayed in native code

Found by a tester of the core, at e9aff426.

## How it showed

With no fault, a task in a long native call was cancelled. Its own readers got `TaskCancelledError` at once, and those of its dependents waited until the call had ended.

## Cause

The dependents had been sent ahead as followers, and the owner took followers back only when their leader's run had succeeded.

## Fix

It takes them back whenever that run ends (`end_run` in `owner/ending.rs`). That came with [R22](R22-chains-that-ran-again.md).

## Test

`test_dependent_of_a_cancelled_task_fails_while_that_is_in_native_code` in `tests/bugs/test_owners_under_faults.py`.

## Cost

None is known.

## Review

The code was read, and random programs cancelled nested tasks among their chains, under faults. No value was wrong and nothing hung. No case aimed at the followers of a cancelled task.
