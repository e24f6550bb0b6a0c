# R179: The imports that arguments need use up a time limit

Found by a tester, in the review of db4d1e7c.

## How it showed

A task with `timeout=1` only returns an attribute of its argument, a `RandomForestRegressor`. Loading that imports scikit-learn, which took over a second. Each try has a new worker, so all four were killed before
the function was called, and the task raised `TaskTimeoutError`. No fault is needed. It succeeds if the function itself mentions the module. The guide says that the clock starts when the function is called.

It breaks D9.

## Cause

Files and lines are those of db4d1e7c. The cause was read in the code, and not confirmed by a patch.

`crates/python/src/worker/performer.rs:93` sends `Began` once the function is loaded, but the arguments and inputs are unpickled later, at line 234.

## Fix

`Began` is sent just before the call, so the minute for loading covers the arguments too. The calls of an Executor load their arguments inside the task, and those imports still count.

## Tests

They are in `test_core_fourth_review.py`. `pytest tests/bugs -k "imports_of_a_tasks_arguments"` runs those and their controls.

## Review

An argument whose loading never ends, with `timeout=1`, raised `TaskTimeoutError` after 61 s, as the guide says. Each further try would take as long. Nothing was found.
