# oracle-1: an argument's code reads a global as it was many calls ago

## How it showed

The fork oracle found it, in a run of 20,000 calls with caches. With the variables in the script, one seed gave 524 wrong answers in 5,000 calls, and another gave 4. The code in an argument kept reading the old `RATE` after the driver had raised it. CI's 150 calls were too few to show that. No cache is needed.

## Cause

A global that only an argument brings stays in the worker for as long as that argument's functions live. If the collector freed those during a later task of the same function, the global was dropped in the middle of that task. The undo took that for the task's change, and put the global back. From then on it had no users, so it counted as one that the task had defined, which no argument may replace.

## Fix

Such a global is never dropped while a task of its function is under way. The task's end drops it instead (`Script._release`).

## Tests

`an_arguments_global_is_current_after_a_task_has_collected_an_earlier_argument`.

## Cost

A handle in such a global may live until the running task ends.
