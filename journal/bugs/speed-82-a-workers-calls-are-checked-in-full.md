# speed-82: a task that submits itself again is checked in full at each call

## How it showed

The fixer of attempts saw `test_linear_recursion_finishes_after_a_task_has_resubmitted_itself_many_times` take 37 s, where 0.3.0 took 18.

## Cause

Each task's end made a new empty set of the generators that it had seeded. A function's signs compare that set by identity, so they never lasted from one task to the next.

## Fix

The empty set is a constant, and the signs note a task's first call, as the full check does. [The design's page](../a-shorter-call.md#the-other-interfaces) has the figures.

## Test

`test_a_workers_later_tasks_repeat_a_call_with_the_quick_check_which_still_notices_a_new_seed`.

## Cost

None is known.
