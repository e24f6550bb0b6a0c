# S40: the oracle finds no cause for a loss that a task met in a `wait`

No value was wrong.

## How it showed

Simulator seed 78267 broke `ErrorsHaveCause`. A driver read a task's result, and got a provisional `OwnerLostError` of another driver, which had been paused for 18 s.

## Cause

The task called `wait` on the paused driver's handle. The head had reported that driver as silent, so the wait ended, the attempt was shelved, and its reader was shown the loss. A `get` does the same, and passes.
The oracle records that a task gave up only in a `get`. Otherwise it asks whether the head has reported the silence since the task was submitted, and this task came and went between two reports.

## Fix

The loss was shown on a report that was older than the task, and the driver might have come back since. Now a shelved attempt's readers are shown a silent driver's loss only once a head has
reported the silence again since the attempt was given to its worker (`node/presumption.rs`). The oracle is unchanged.

## Tests

`a_task_that_only_waits_for_a_silent_drivers_handle_may_show_its_loss`, in the simulator's `cases`, failed before and passes unchanged. So does seed 78267.

## Cost

Reasoned, not measured. The error for such a task comes up to 0.5 s later, or up to 2 s later if the head goes just then. The task's own read ends as soon as it did.
A report does not say when it was sent, so one that was on its way as the task began counts as new.
