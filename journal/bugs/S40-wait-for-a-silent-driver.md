# S40: the oracle finds no cause for a loss that a task met in a `wait` (open)

No value was wrong.

## How it showed

Simulator seed 78267 broke `ErrorsHaveCause`. A driver read a task's result, and got a provisional `OwnerLostError` of another driver, which had been paused for 18 s.

## Cause

The task called `wait` on the paused driver's handle. The head had reported that driver as silent, so the wait ended, the attempt was shelved, and its reader was shown the loss. A `get` does the same, and passes.
The oracle records that a task gave up only in a `get`. Otherwise it asks whether the head has reported the silence since the task was submitted, and this task came and went between two reports.

## What was tried

Nothing was built. The core seems right, and the only change that would make the case pass is a wider exemption.

## Tests

`a_task_that_only_waits_for_a_silent_drivers_handle_may_show_its_loss`, in the simulator's `cases`, is expected to panic. It first passes with a `get`.
