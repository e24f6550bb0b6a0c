# R179: The imports that arguments need use up a time limit (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

A task with `timeout=1` only returns an attribute of its argument, a `RandomForestRegressor`. Loading that imports scikit-learn, which took over a second. Each try has a new worker, so all four were killed before
the function was called, and the task raised `TaskTimeoutError`. No fault is needed. It succeeds if the function itself mentions the module. The guide says that the clock starts when the function is called.

It breaks D9.

## Cause

Files and lines are those of db4d1e7c. The cause was read in the code, and not confirmed by a patch.

`crates/python/src/worker/performer.rs:93` sends `Began` once the function is loaded, but the arguments and inputs are unpickled later, at line 234.

## Proposed fix

Send `Began` just before the call, where `before_call` runs. The minute that is allowed for loading then covers the arguments too.

## Tests

The cases of R179 in `tests/bugs/open.txt`, from `test_core_fourth_review.py`. `pytest --runxfail tests/bugs -k "imports_of_a_tasks_arguments"` runs those and their controls.
