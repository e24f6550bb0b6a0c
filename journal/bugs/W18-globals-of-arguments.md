# W18: an argument's methods have their own copy of the script's globals

## How it showed

A task set `MARKET["rate"]` and called `bond.price()` on its argument, which priced with the old rate. `MARKET` and
`Bond` were both the script's. The standard pools agree with one process here.

## Cause

The function and its arguments are separate pickles, and each has a copy of the globals that its functions mention.

## Fix

The script's functions in a call's own arguments, and in what the driver has `put`, get the namespace of the task's function
(`_arguments.py`). The function's values stand, since it is now sent again after an assignment ([W30](W30-variables-of-the-first-call.md)).
If a large value was changed in place, an argument's newer copy stands in for that task, and a `put` with a newer copy raises.
Another task's result is not covered: see [W39](W39-globals-of-results.md).

## Tests

`test_the_methods_of_an_argument_share_the_scripts_globals_with_the_task`, and "a task and what it is given have one script"
in `tests/test_one_process.py`.

## Cost

By reasoning: each such task takes the digest of each object that both pickles have among their globals.

## Review

It held against new programs in an independent review.
