# S32: a result waits for another attempt that is not running (open)

No value was wrong.

## How it showed

Simulator seeds 45393, 56599 and 62430 broke `NoStarvation`. In each, a task had returned, and its result was not ready 5 to 10 s later.

## Cause

A result waits for the task's other attempts, which may be writing the same file ([W9](W9-repeat-cut-short.md)). Its owner knows only that they have not ended. In 62430 the other attempt had returned, and its node
kept the outcome while it could not reach the owner of a handle. In the other two, its node was swamped or cut off. The wait lasts for up to 10 s plus three times the function's longest run.

## What was tried

Nothing was built. A node could end such an attempt at once when it is told that another has returned, as long as it still reports one that raised. That would not help if the node cannot hear.

## Tests

`a_result_does_not_wait_long_for_another_attempt_that_is_no_longer_running`, in the simulator's `cases`, scripts 62430, and is expected to panic. It first passes with a shorter cut.
